import { connect } from "harborline";

const harbor = connect({ url: process.env.GATEWAY ?? "", token: process.env.TOKEN ?? "" });
const day = new Date(Date.now() + 7 * 86_400_000).toISOString().slice(0, 10);

// Say what the stop should be. It is booked, moved, edited or left alone.
const stop = await harbor.PUT("/v1/loads/{load}/stops/{stop}", {
  params: { path: { load: "0098812", stop: "DEL" } },
  body: { facility: "ORD-17", start: `${day}T17:00:00Z`, minutes: 60, private: { po: "4500123" } },
});
const id = stop.data?.appointment?.id;
if (stop.data?.result !== "booked" || !id) throw new Error(stop.data?.message ?? stop.error?.error);

// The facility's owner gives it another door, and its guard checks it in.
const params = { path: { id: "ORD-17", appointment: id } };
await harbor.POST("/v1/facilities/{id}/appointments/{appointment}/move", { params, body: { door: "2" } });
const body = { state: "arrived", at: new Date(Date.now() - 20 * 60_000).toISOString() };
await harbor.POST("/v1/facilities/{id}/appointments/{appointment}/state", { params, body });

// Find it by part of a field, and see who has changed it.
for await (const page of harbor.pages("/v1/appointments", { params: { query: { q: "500123", from: day } } })) {
  for (const { load, door, state } of page.appointments) console.log(load, door, state);
}
const history = await harbor.GET("/v1/appointments/{id}/history", { params: { path: { id } } });
for (const { appointment, by } of history.data?.revisions ?? []) console.log(appointment.change, by?.token);

// A line of CSV for each visit, with its lateness and detention.
const visits = await harbor.GET("/v1/visits.csv", { params: { query: { from: day } } });
console.log(visits.data);
