// Changes to the chat's transcript. It follows its end unless the reader has scrolled away from there.

import { getElement } from "./common.js";

const END_TOLERANCE_PX = 4;

let isFrameScheduled = false;

// Reading `scrollHeight` forces a layout, so it is read before and after a frame's changes, not once per token.
export function updateTranscript(applyChange) {
  if (!isFrameScheduled) {
    const transcript = getElement("transcript");
    const initialScrollTop = transcript.scrollTop;
    const wasAtEnd = transcript.scrollHeight - initialScrollTop - transcript.clientHeight <= END_TOLERANCE_PX;
    isFrameScheduled = true;
    requestAnimationFrame(() => {
      isFrameScheduled = false;
      if (wasAtEnd && transcript.scrollTop >= initialScrollTop) scrollToEnd();
    });
  }
  applyChange();
}

export function scrollToEnd() {
  getElement("transcript").scrollTop = getElement("transcript").scrollHeight;
}

export function appendToTranscript(parent, child) {
  const canMerge = typeof child === "string" && parent.lastChild instanceof Text;
  updateTranscript(() => (canMerge ? parent.lastChild.appendData(child) : parent.append(child)));
}
