/** Four real peers, and the types that their OpenAPI document gives. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import openapiTS, { astToString } from "openapi-typescript";

const PROGRAM = process.env.HARBORLINE_TEST_PROGRAM ?? "../../target/debug/harborline";
const env = Object.fromEntries(Object.entries(process.env).filter(([name]) => !name.startsWith("HARBORLINE_")));

export async function startFederation() {
  const folder = await mkdtemp(join(tmpdir(), "harborline-typescript-"));
  const stops: (() => Promise<unknown>)[] = [];
  function run(...words: string[]) {
    const child = spawn(PROGRAM, words, { env, stdio: ["ignore", "pipe", "inherit"] });
    const exit = once(child, "exit");
    process.once("exit", () => child.kill());
    stops.push(() => {
      child.kill();
      return exit;
    });
    return child;
  }
  for await (const line of createInterface(run("dev", "--dir", folder).stdout)) if (line.startsWith("ready")) break;
  const peers: { http: string; token: string; pid: number }[] = JSON.parse(
    await readFile(join(folder, "peers.json"), "utf8"),
  );
  const peer = (index: number) => peers[index] ?? assert.fail(`there is no peer ${index}`);
  return {
    gateway: (index: number) => ({ url: peer(index).http, token: peer(index).token }),
    signal: (index: number, signal: NodeJS.Signals) => process.kill(peer(index).pid, signal),
    restart(index: number) {
      peer(index).pid = run("peer", "--dir", join(folder, `p${index}`)).pid ?? assert.fail("the peer did not start");
    },
    async document() {
      const response = await fetch(`${peer(0).http}/openapi.json`, {
        headers: { Authorization: `Bearer ${peer(0).token}` },
      });
      return response.text();
    },
    async stop() {
      await Promise.all(stops.map((stop) => stop()));
      await rm(folder, { recursive: true, maxRetries: 5 });
    },
  };
}

export async function typesOf(document: string): Promise<string> {
  // A request may leave out a field that has a default.
  const types = astToString(await openapiTS(document, { defaultNonNullable: false }));
  return `// Generated from /openapi.json by \`npm run generate\`. Do not edit.\n\n${types}`;
}

export async function ok<Data>(call: Promise<{ data?: Data; error?: unknown }>): Promise<Data> {
  const { data, error } = await call;
  return data ?? assert.fail(JSON.stringify(error));
}
