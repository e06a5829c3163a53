// One day's trailer runs: the space that is left on each, and who has the rest.

import { arrowKeys, button, count, field, fill, form, h } from "./dom.js";
import { get, url } from "./gateway.js";
import { POLLED_MS, drawView, follow } from "./live.js";
import { heading, openPanel } from "./panel.js";
import { dayTools, drawTools, newButton, place } from "./place.js";
import { askingBox, question } from "./question.js";
import { request } from "./request.js";
import { session, writeButton } from "./session.js";
import { dayInWords } from "./time.js";

/** The space that is left takes a read for each run, so the list shows it only for this many. */
const RUNS_READ_MAX = 12;

export function showTrailers(signal) {
  const { day } = place();
  drawTools(dayTools, session.mayManage && newButton("Offer a trailer", () => openOffer(day)));
  async function read(signal) {
    const { height, trailers } = await get(url`/v1/trailers?day=${day}`, signal);
    const whole = (run, at) => (at < RUNS_READ_MAX ? get(url`/v1/trailers/${run.trailer}/${day}`, signal) : run);
    return { height, runs: await Promise.all(trailers.map(whole)) };
  }
  follow(signal, { read, draw: ({ runs }) => draw(day, runs), refused: drawView, everyMs: POLLED_MS });
}

const gauge = ({ pallets, free }) => h("meter", { max: pallets, value: pallets - free, "aria-label": "Pallets sold" });

function draw(day, runs) {
  const line = (run) =>
    h(
      "li",
      h(
        "button.line",
        { "data-key": encodeURIComponent(run.trailer), onclick: () => openRun(run.trailer, day) },
        h("span.what", h("b", run.trailer), " ", h("span.quiet", run.owner === session.broker ? "Yours" : `Run by ${run.owner}`)),
        " ",
        h("span.room", run.bookings ? [`${run.free} of ${count(run.pallets, "pallet")} free`, gauge(run)] : count(run.pallets, "pallet")),
      ),
    );
  const summary = runs.length ? count(runs.length, "trailer") : "No trailers are offered";
  drawView(h("div.lead", h("h2.title", dayInWords(day)), h("p.quiet", summary)), arrowKeys(h("ul.lines", runs.map(line))));
}

const pallets = (name, value, min) => h("input", { name, value, min, max: 1000, type: "number", required: "" });

function openOffer(day) {
  async function offer({ trailer: { value: trailer }, size }) {
    const words = { doing: `Offering ${trailer}`, done: `Offered ${trailer}` };
    const answer = await request("PUT", url`/v1/trailers/${trailer}/${day}?replaces=none`, { pallets: Number(size.value) }, words, content);
    if (answer?.isSaved && content.isConnected) openRun(answer.trailer, day, { keepsResult: true });
  }
  const name = h("input", { name: "trailer", required: "", autocomplete: "off", autofocus: "" });
  const content = form(offer, heading("Offer a trailer", dayInWords(day)), h("div.pair", field("Trailer", name), field("Pallets in all", pallets("size", 26, 1))), h("div.row", writeButton("Offer it")));
  openPanel(content);
}

export function openRun(trailer, day, how) {
  const path = url`/v1/trailers/${trailer}/${day}`;
  const [standing, owners] = [h("div.stack", h("p.quiet", "Reading…")), h("div")];

  const asked = h("div.stack", { role: "alert" });

  function book({ load, wanted }) {
    // The next load may be typed before this one is saved, and must replace it.
    load.select();
    wanted.defaultValue = wanted.value;
    send({ pallets: Number(wanted.value), load: load.value }, true);
  }

  /** Several loads may be on their way, so each has its own question. */
  const questions = new Map();
  async function send(body, mustBeFirst) {
    const what = `${count(body.pallets, "pallet")} for ${body.load}`;
    const withdraw = () => questions.get(body.load)?.remove();
    withdraw();
    const answer = await request("POST", `${path}/space`, body, { doing: `Booking ${what}`, done: `Booked ${what}`, load: body.load, mustBeFirst });
    if (answer?.isSaved && load.value === body.load) load.value = "";
    if (!answer?.twin) return;
    withdraw();
    questions.set(body.load, asked.appendChild(question(`Not booked yet. ${answer.twin}`, { yes: [`Book ${what} all the same`, () => send(body, false)], no: ["Leave it", withdraw] })));
    asked.scrollIntoView({ block: "nearest" });
  }

  let newest = null;
  function drawSize({ version, pallets: all }) {
    async function resize({ size }) {
      const answer = await request("PUT", `${path}?replaces=${version}`, { pallets: Number(size.value) }, { doing: `Resizing ${trailer}`, done: `Resized ${trailer}` }, size.form);
      if (!answer || answer.isUnsent) return;
      if (owners.contains(document.activeElement)) owners.closest("#panel").focus();
      drawSize(answer.height > newest.height ? answer : newest);
    }
    fill(owners, form(resize, h("div.pair", field("Pallets in all", pallets("size", all, 0)), h("div.row", writeButton("Resize")))));
  }

  function booking({ id, holder, pallets, load, stranded }) {
    const [what, isOwn] = [`${count(pallets, "pallet")}${load ? ` for ${load}` : ""}`, holder === session.broker];
    const giveBack = (_, asking) => request("DELETE", path + url`/space/${id}`, undefined, { doing: `Giving back ${what}`, done: `Gave back ${what}` }, asking);
    const offer = (ask) => button("Give back…", () => ask("Any broker may then take the space.", { yes: ["Give them back", giveBack], no: "Keep them" }), "link");
    const action = isOwn && id && session.mayWrite && askingBox(offer);
    return h("li.booking", h("span", h("b", isOwn ? "Yours" : holder), `: ${what}`, stranded && [" ", h("span.tag.bad", "Stranded"), ` since ${stranded}`]), action);
  }

  /** Each booking's line, by its text. One that has not changed is kept, since it may be asking a question. */
  let lines = new Map();
  function draw(run) {
    lines = new Map(run.bookings.map((each, at) => [JSON.stringify(each.id ? each : [each, at]), each]).map(([text, each]) => [text, lines.get(text) ?? booking(each)]));
    const hadFocus = standing.contains(document.activeElement);
    fill(standing, h("p.room", `${run.free} of ${count(run.pallets, "pallet")} free`, gauge(run)), h("ul.plain", [...lines.values()]));
    if (hadFocus) standing.closest("#panel").focus();
    newest = run;
    if (run.owner === session.broker && session.mayManage && !owners.contains(document.activeElement)) drawSize(run);
  }

  const load = h("input", { name: "load", required: "", autocomplete: "off", autofocus: "" });
  const booker = session.mayWrite && form(book, h("h3", "Book space"), h("div.pair", field("Load", load), field("Pallets", pallets("wanted", 1, 1))), h("div.row", writeButton("Book space")));
  const run = (signal) => follow(signal, { read: (signal) => get(path, signal), draw, refused: (why) => fill(standing, h("p", why)), everyMs: POLLED_MS });
  openPanel(h("div.stack", heading(`Trailer ${trailer}`, dayInWords(day)), standing, booker, asked, owners), run, how);
}
