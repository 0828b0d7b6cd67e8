// Line charts over time, in SVG.

import { createElement, createText, formatNumber } from "./common.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [400, 140, 44, 8, 120];
const MIN_DURATION_S = 30;

function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function computeAxisLimit(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= maximum);
}

// A null value leaves a gap. "h0" draws a point that has no neighbour.
function createPath(points, { field, className }, getX, getY) {
  const commands = points.map((point, index) => {
    if (point[field] === null) return "";
    const isConnected = index > 0 && points[index - 1][field] !== null;
    return `${isConnected ? "L" : "M"}${getX(point.time_s)} ${getY(point[field])}h0`;
  });
  return createSvgElement("path", { d: commands.join(""), class: className });
}

// Each of `series` has a label, a className and the `field` of `points` that it plots.
export function drawChart(container, points, series, nowS) {
  const durationS = Math.max(MIN_DURATION_S, nowS - (points[0]?.time_s ?? nowS));
  const limit = computeAxisLimit(Math.max(1, ...series.flatMap(({ field }) => points.map((point) => point[field]))));
  const getX = (timeS) => WIDTH - 2 - ((nowS - timeS) / durationS) * (WIDTH - 2 - LEFT);
  const getY = (value) => BOTTOM - (value / limit) * (BOTTOM - TOP);
  const axes = [0, limit / 2, limit].flatMap((value) => [
    createSvgElement("line", { x1: LEFT, x2: WIDTH, y1: getY(value), y2: getY(value) }),
    createSvgElement("text", { x: LEFT - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const legend = series.map(({ label, field, className }) => {
    const value = points.at(-1)?.[field] ?? null;
    return createText(className, `● ${label} ${value === null ? "–" : formatNumber(value)}`);
  });
  container.replaceChildren(
    createSvgElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, "aria-hidden": "true" },
      ...axes,
      createSvgElement("text", { x: LEFT, y: HEIGHT - 4 }, `${Math.round(durationS)} s ago`),
      createSvgElement("text", { x: WIDTH, y: HEIGHT - 4, "text-anchor": "end" }, "now"),
      ...series.map((entry) => createPath(points, entry, getX, getY))),
    createElement("p", { className: "legend" }, ...legend));
}
