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
  return h("form", { onsubmit }, h("fieldset", { role: "none" }, children));
}

/** Keeps a form from being edited until `work` is done, since it would then show something other than what is saved. */
export async function whileLocked(form, work) {
  const [fields, focused] = [form.firstChild, form.contains(document.activeElement) && document.activeElement];
  if (focused) $("panel").focus({ preventScroll: true });
  fields.disabled = true;
  try {
    return await work;
  } finally {
    fields.disabled = false;
    if (focused && document.activeElement === $("panel")) focused.focus({ preventScroll: true });
  }
}

/** A browser does not check the fields of a form that is locked. */
export function isValid(form) {
  const { disabled } = form.firstChild;
  form.firstChild.disabled = false;
  const isSo = form.checkValidity();
  form.firstChild.disabled = disabled;
  return isSo;
}

/** Tells a form that a row of `part` has come or gone, which changes what it would send as much as typing does. */
export function edited(part) {
  part.closest("form")?.classList.add("edited");
  part.dispatchEvent(new Event("input", { bubbles: true }));
}

export function removeRow(row) {
  edited(row);
  row.remove();
}

const showIfDue = (control) => Object.assign(control, { hidden: Date.now() < Date.parse(control.dataset.due) });
setInterval(() => document.querySelectorAll("[data-due]").forEach(showIfDue), 1000);

/** Hides `control` until `time`, if there is one. It appears then, with no new drawing that would withdraw a question. */
export function dueAt(time, control) {
  if (time) control.dataset.due = time;
  return showIfDue(control);
}

/** Two presses are one double press if they are this near. Not every touch screen counts its taps. */
const [DOUBLE_MS, DOUBLE_PX] = [600, 8];

/** The second half of a double click, tap or Enter presses nothing that has appeared under it. No question relies on this. */
export function ignoreSecondPresses() {
  let last = null;
  function press(event, isSecond) {
    last = event;
    if (!isSecond) return;
    event.preventDefault();
    event.stopPropagation();
  }
  const isSoon = ({ type, timeStamp }) => last?.type === type && timeStamp - last.timeStamp < DOUBLE_MS;
  function click(event) {
    // A key made this click.
    if (!event.detail) return;
    const isDouble = event.detail > 1 || (isSoon(event) && Math.hypot(event.x - last.x, event.y - last.y) < DOUBLE_PX);
    press(event, isDouble && event.target.closest("button.writes, #panel button, #result button"));
  }
  function keydown(event) {
    if (event.key === "Enter") press(event, (event.repeat || isSoon(event)) && event.target.closest("#panel, #result"));
    else last = null;
  }
  addEventListener("click", click, true);
  addEventListener("keydown", keydown, true);
  addEventListener("input", ({ target }) => target.matches("input, select") && (last = null), true);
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
