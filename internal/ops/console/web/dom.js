// Text from nodes reaches the page through these, as text and never as markup.

export const $ = id => document.getElementById(id);

export function el(tag, className, ...children) {
  const e = document.createElement(tag);
  e.className = className;
  e.append(...children);
  return e;
}

// fill leaves an element alone if nothing changed, so a selection in it lasts.
export function fill(parent, ...children) {
  const next = parent.cloneNode();
  next.append(...children);
  if (!next.isEqualNode(parent)) parent.replaceChildren(...next.childNodes);
}

export const number = n => Math.round(n).toLocaleString("en");
export const count = (n, thing) => `${number(n)} ${thing}${n === 1 ? "" : "s"}`;
export const clock = ms => new Date(ms).toLocaleTimeString("en-GB");
export const day = ms => new Date(ms).toLocaleDateString("en-GB", { dateStyle: "medium" });
export const millis = ms => ms < 1000 ? `${Math.round(ms)} ms` : `${+(ms / 1000).toFixed(2)} s`;
