/** A search, page after page. It ends only with the last page, so a list is never cut short in silence. */

import { GatewayError } from "./errors.js";
import type { components } from "./schema.js";

export type Page = components["schemas"]["Appointments"];

/** The routes that search: a broker's own appointments, and an owner's visitors. */
export type SearchPath = "/v1/appointments" | "/v1/facilities/{id}/appointments";

type Read = (after: string | undefined) => Promise<{ data?: Page; error?: unknown; response: Response }>;

/** Asks for each page only once the one before it has been dealt with. */
export async function* turn(read: Read, after: string | undefined): AsyncGenerator<Page, void> {
  do {
    const { data, error, response } = await read(after);
    if (!data) throw new GatewayError(response.status, error);
    after = data.next ?? undefined;
    yield data;
  } while (after !== undefined);
}
