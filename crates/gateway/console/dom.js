// Makes elements. Rivals write much of what is shown, so text is only ever put in as text.

export const $ = (id) => document.getElementById(id);

/** `h("p.quiet", { title }, "words")`. An attribute or a child that is null or false is left out. */
export function h(name, ...rest) {
  const [tag, ...classes] = name.split(".");
  const element = ["svg", "path", "line", "text"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [key, value] of Object.entries(attributes)) {
    if (key.startsWith("on")) element.addEventListener(key.slice(2), value);
    else if (key === "style") Object.entries(value).forEach((rule) => element.style.setProperty(...rule));
    else if (isShown(value)) element.setAttribute(key, value);
  }
  return fill(element, ...rest);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isShown));
  return element;
}

const isShown = (value) => value !== false && value != null;

export const number = (value, digits = 0) => value.toLocaleString("en", { maximumFractionDigits: digits });

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export const moment = (time) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "medium" });

export const field = (words, control) => h("label", words, control);

export const input = (name, value, more) => h("input", { name, value, autocomplete: "off", ...more });

export const checkbox = (words, more) => h("label.check", h("input", { type: "checkbox", ...more }), words);

/** A button that submits no form. */
export const button = (words, onclick, kind = "") => h(`button.${kind}`, { type: "button", onclick }, words);

export const table = (heads, rows) =>
  h("table", h("thead", h("tr", heads.map((head) => h("th", { scope: "col" }, head)))), h("tbody", rows.map((cells) => h("tr", cells.map((cell) => h("td", cell))))));

/** A link cannot carry the token, so the page fetches a file and hands it over. */
export function saveFile(blob, name) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

export const facts = (pairs) => h("dl", pairs.map(([name, value]) => [h("dt", name), h("dd", value)]));

/** A form that hands its fields to `submit`, and sends nothing itself. */
export function form(submit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submit(event.target.elements);
  };
  return h("form", { onsubmit }, children);
}

/** Lets the up and down keys move among a list's buttons. */
export function arrowKeys(list) {
  list.addEventListener("keydown", (event) => {
    const next = { ArrowUp: "previousElementSibling", ArrowDown: "nextElementSibling" }[event.key];
    if (!next) return;
    event.preventDefault();
    event.target.closest("li")[next]?.querySelector("button").focus();
  });
  return list;
}
