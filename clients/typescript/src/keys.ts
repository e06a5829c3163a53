/** A request key is UTF-8 text, and `fetch` takes each character of a header for one byte. */

export const KEY = "Idempotency-Key";

/** A key whose characters are UTF-8's bytes already has been encoded by its caller, and must still name the same request. */
export function asText(key: string): string {
  const codes = Array.from(key, (character) => character.charCodeAt(0));
  if (codes.some((code) => code > 0xff)) return key;
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(Uint8Array.from(codes));
  } catch {
    return key;
  }
}

export function asBytes(text: string): string {
  return Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join("");
}

function withKeyAsBytes(headers?: object): object | undefined {
  if (!headers || Symbol.iterator in headers) return headers;
  const encoded = Object.entries(headers).map(([name, value]) => {
    const isKey = name.toLowerCase() === KEY.toLowerCase() && typeof value === "string";
    return [name, isKey ? asBytes(asText(value)) : value];
  });
  return Object.fromEntries(encoded);
}

interface Init {
  headers?: object | undefined;
  params?: { header?: object | undefined };
}

/** Lets a method of the client take any text as a request key. */
export function takingAnyKey<Method>(method: Method): Method {
  const send = method as (path: string, init: Init) => unknown;
  return ((path: string, { headers, params, ...rest }: Init = {}) =>
    send(path, {
      ...rest,
      headers: withKeyAsBytes(headers),
      params: { ...params, header: withKeyAsBytes(params?.header) },
    })) as Method;
}
