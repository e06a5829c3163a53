import { connect } from "harborline";

const harbor = connect({ url: process.env.GATEWAY ?? "", token: process.env.TOKEN ?? "", socket: process.env.SOCKET });
const day = new Date(Date.now() + 7 * 86_400_000).toISOString().slice(0, 10);

const { data, error } = await harbor.POST("/v1/appointments", {
  body: { facility: "ORD-17", start: `${day}T15:00:00Z`, minutes: 90, load: "L123" },
  headers: { "Idempotency-Key": "order-7" },
});
if (data?.result !== "booked") throw new Error(data?.message ?? error?.error);

const params = { query: { from: "0" } };
for await (const event of harbor.follow("/v1/appointment-changes", { params })) {
  if (event.event !== "changes") continue;
  for (const { kind, appointment } of event.data.changes) console.log(appointment.load, kind);
  if (event.data.height >= Number(data.height)) break;
}
