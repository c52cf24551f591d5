// A worker that checks each witness's proof that it holds its key. That takes half a minute for 2,000.

import { isPossessed } from "./roster.js";

/** @param {MessageEvent<{listings: import("./roster.js").Listing[], first: number}>} event */
onmessage = ({ data: { listings, first } }) => {
  for (let i = first; i < listings.length; i++) {
    const valid = isPossessed(listings[i]);
    postMessage({ checked: i + 1, valid });
    if (!valid) return;
  }
};
