// The co-op's gateway URLs. The page calls only its own origin, so it offers the others as links.

import { createElement, fetchJson } from "./common.js";

const MAX_LINK_COUNT = 3;

let gatewayUrls = [];

export async function refreshGateways() {
  const urls = await fetchJson("v1/gateways").then((body) => body.api_urls.map((url) => new URL(url)), () => gatewayUrls);
  gatewayUrls = urls.filter((url) => ["http:", "https:"].includes(url.protocol));
}

const listOtherUrls = () => gatewayUrls.filter((url) => url.origin !== location.origin);

// False if this origin is one of several gateways' own. Otherwise it may be a load balancer's.
export const mayReachOtherGateways = () => [0, gatewayUrls.length].includes(listOtherUrls().length);

// Returns the nodes of a sentence that links to the page at other gateways, or none.
export function createGatewayLinks() {
  const links = listOtherUrls().slice(0, MAX_LINK_COUNT).map((url) => createElement("a", { href: url.href, target: "_blank", rel: "noreferrer" }, url.host));
  return links.flatMap((link, index) => [index ? ", " : " This page is also at ", link]);
}
