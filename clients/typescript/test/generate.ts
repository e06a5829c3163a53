/** Rewrites src/schema.ts from the OpenAPI document of the program as it is built. */

import { writeFile } from "node:fs/promises";
import { startFederation, typesOf } from "./federation.js";

const federation = await startFederation();
try {
  await writeFile("src/schema.ts", await typesOf(await federation.document()));
} finally {
  await federation.stop();
}
