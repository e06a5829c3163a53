// An owner's report on each broker, and what it can do about one: bar it, and evict all of its appointments.

import { button, field, fill, form, h, input, number, saveFile, table } from "./dom.js";
import { explain, get, read, url } from "./gateway.js";
import { POLLED_MS, drawRefusal, drawView, follow } from "./live.js";
import { atOwnFacility } from "./owner.js";
import { heading, openPanel } from "./panel.js";
import { go, place } from "./place.js";
import { askingBox } from "./question.js";
import { request } from "./request.js";
import { session } from "./session.js";
import { addDays } from "./time.js";
import { reasonField } from "./visit.js";

/** Unless other days are chosen, the report looks this far back, for dwell, and as far ahead, for hoards. */
const DAYS_AROUND = 30;
const COLUMNS = {
  appointments: "Appointments",
  arrived: "Arrived",
  completed: "Completed",
  no_shows: "No-shows",
  cancellations: "Cancelled",
  late_cancellations: "Cancelled late",
  evictions: "Evicted",
  mean_dwell_minutes: "Mean dwell, min",
  max_dwell_minutes: "Longest dwell, min",
};

const [fromField, toField] = ["from", "to"].map((name) => {
  const onchange = ({ target }) => target.checkValidity() && go({ [name]: target.value });
  return h("input", { type: "date", min: "2000-01-01", max: "2999-12-31", required: "", "aria-label": `Report ${name}`, onchange });
});
const range = h("div.days", fromField, toField);

export function showBrokers(signal) {
  const { day, from = addDays(day, -DAYS_AROUND), to = addDays(day, DAYS_AROUND) } = place();
  // To set a date that is being typed would start the typing again.
  if (fromField.value !== from) fromField.value = from;
  if (toField.value !== to) toField.value = to;
  atOwnFacility(signal, [range], (id, signal) => {
    const path = (file) => url`/v1/facilities/${id}/${file}?from=${from}&to=${to}`;
    const known = {};
    function learn(part) {
      Object.assign(known, part);
      if (known.brokers && known.barred) draw(id, known, path("report.csv"), path("visits.csv"));
    }
    follow(signal, { read: (signal) => get(path("report"), signal), draw: learn, refused: drawRefusal, stream: url`/v1/facilities/${id}/changes`, everyMs: 60_000 });
    follow(signal, { read: (signal) => get("/v1/barred", signal), draw: learn, everyMs: POLLED_MS });
  });
}

function draw(id, { from, to, brokers, barred }, csvPath, visitsPath) {
  const said = h("p.quiet", `Appointments that start from ${from} to ${to}`);
  const download = async () => saveFile(await (await read(csvPath)).blob(), `${id} ${from} to ${to}.csv`);
  const save = button("Save as CSV", () => download().catch((error) => fill(said, explain(error))), "link");
  const downloadVisits = async () => saveFile(await (await read(visitsPath)).blob(), `${id} visits ${from} to ${to}.csv`);
  const saveVisits = button("Save each visit", () => downloadVisits().catch((error) => fill(said, explain(error))), "link");
  const name = (broker) => (session.mayManage ? h("button.link", { "data-key": broker, onclick: () => openBroker(id, broker) }, broker) : h("b", broker));
  const row = (line) => [name(line.broker), ...Object.keys(COLUMNS).map((column) => (line[column] === null ? "–" : number(line[column], 1)))];
  drawView(
    h("div.lead.spread", h("div", h("h2.title", `Brokers at ${id}`), said), h("div.links", save, saveVisits, session.mayManage && button("Bar or evict a broker…", () => askForBroker(id), "link"))),
    brokers.length ? table(["Broker", ...Object.values(COLUMNS)], brokers.map(row)) : h("p.empty", "There are none on those days."),
    barred.length > 0 && h("div.lead.row", "Barred from all of your facilities and trailers:", barred.map(name)),
  );
}

function askForBroker(id) {
  const name = input("broker", "", { required: "", autofocus: "" });
  openPanel(form(() => openBroker(id, name.value.trim(), { isDone: true }), heading("Bar or evict a broker"), field("Broker", name), h("div.row", h("button.primary", "Next"))));
}

function openBroker(id, broker, how) {
  const [bar, eviction] = [h("div.stack", h("p.quiet", "Reading…")), askingBox(offerEviction)];
  function draw({ barred }) {
    function act(words, warning, method, name, [doing, done]) {
      const send = (_, asking) => request(method, url`/v1/barred/${name}`, undefined, { doing: `${doing} ${name}`, done: `${done} ${name}` }, asking);
      return askingBox((ask) => h("div.row", button(`${words}…`, () => ask(warning, { yes: [words, send], no: "Go back" }))));
    }
    const lift = (name) => [h("p", `${name} is barred from all of your facilities and trailers.`), act(name === broker ? "Lift the bar" : `Lift the bar on ${name}`, `${name} can then book again.`, "DELETE", name, ["Lifting the bar on", "Lifted the bar on"])];
    // Two firms' names may differ only in case, and only the gateway knows whether they do. So each bar is shown under its firm's own name.
    const alike = barred.filter((name) => name.toLowerCase() === broker.toLowerCase());
    const words = alike.length ? `If ${broker} is another firm, it is not barred.` : "A bar stops its bookings, moves and cancellations at all of your facilities and trailers. What it has booked stands.";
    if (bar.contains(document.activeElement)) bar.closest("#panel").focus();
    fill(bar, barred.includes(broker) ? lift(broker) : [alike.map(lift), h("p", words), act(`Bar ${broker}`, `${broker} can then book nothing with you, until you lift the bar.`, "PUT", broker, ["Barring", "Barred"])]);
  }
  async function evict({ reason }, asking) {
    const body = { broker, ...(reason.value.trim() && { reason: reason.value.trim() }) };
    const answer = await request("POST", url`/v1/facilities/${id}/evictions`, body, { doing: `Evicting ${broker} from ${id}`, done: `Evicted ${broker} from ${id}` }, asking);
    if (answer?.isSaved) eviction.restore();
  }
  function offerEviction(ask) {
    const warning = `${broker} loses every appointment at ${id} that is not over or marked, on any day. That cannot be undone. Bar it first, or it can book again.`;
    return h("div.row", button("Evict all of its appointments…", () => ask(warning, { yes: ["Evict them all", evict], no: "Keep them", fields: reasonField() })));
  }
  openPanel(h("div.stack", heading(broker, `At ${id}`), bar, eviction), (signal) => follow(signal, { read: (signal) => get("/v1/barred", signal), draw, everyMs: POLLED_MS }), how);
}
