/** Some routes answer with a file, which `openapi-fetch` would try to parse as JSON. */

export function bodyOf(path: string): "text" | "arrayBuffer" | "json" {
  if (/\.(csv|ics)$|^\/metrics$/.test(path)) return "text";
  return /\/receipt$|^\/v1\/receipts\//.test(path) ? "arrayBuffer" : "json";
}

/** Lets `GET` give a file as its route's type says, unless the caller has a `parseAs` of its own. */
export function readingFiles<Method>(method: Method): Method {
  const get = method as (path: string, init: object) => unknown;
  return ((path: string, init?: object) => get(path, { parseAs: bodyOf(path), ...init })) as Method;
}
