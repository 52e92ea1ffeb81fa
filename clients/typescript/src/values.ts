/** JavaScript values to and from the gateway's JSON. Integers keep every digit, and bytes stay bytes. */

const TOKEN = /^(?:.*\/v1\/refs\/)?([0-9a-f]{32})$/i;
const SPECIAL = /^\$+(?:ref|bytes|map|float)$/;
const LONG_NUMBER = /[:,[]\s*-?\d{16}/;
const TEXT_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/**
 * A reference to an object or promise, made from its capability URL or token. It is good at every copy of
 * the kernel that gave it. The token is a secret, so printing a reference leaves it out.
 */
export class Ref {
  readonly #token: string;

  constructor(url: string) {
    const token = TOKEN.exec(String(url).trim())?.[1];
    if (token === undefined) {
      throw new TypeError("a reference is a capability URL, or its token of 32 hex digits");
    }
    this.#token = token.toLowerCase();
  }

  get token(): string {
    return this.#token;
  }
}

/** Throws a `TypeError` for what would not arrive as it is, such as a `Date` or a function. */
export function encode(value: unknown): string {
  switch (typeof value) {
    case "string":
      if (!value.isWellFormed()) throw new TypeError("text with a lone surrogate cannot be sent");
      return JSON.stringify(value);
    case "number":
      return encodeNumber(value);
    case "bigint":
    case "boolean":
      return String(value);
    case "undefined":
      return "null";
    case "object":
      return value === null ? "null" : encodeObject(value);
    default:
      throw new TypeError(`a ${typeof value} cannot be sent`);
  }
}

function encodeNumber(value: number): string {
  if (Number.isSafeInteger(value)) return String(value);
  // Past 2^53 it may have been rounded already, so it must not pass for an integer.
  if (Number.isFinite(value)) return value.toExponential();
  return `{"$float":"${Number.isNaN(value) ? "NaN" : value > 0 ? "inf" : "-inf"}"}`;
}

function encodeObject(value: object): string {
  if (value instanceof Ref) return `{"$ref":"${value.token}"}`;
  if (Array.isArray(value)) return `[${Array.from(value, encode).join()}]`;
  if (value instanceof Uint8Array) return `{"$bytes":"${Buffer.from(value).toString("base64")}"}`;
  if (value instanceof Map) return `{"$map":${encode([...value])}}`;
  const prototype: unknown = Object.getPrototypeOf(value);
  if (prototype !== null && Object.getPrototypeOf(prototype) !== null) {
    throw new TypeError(`a ${value.constructor.name} cannot be sent; make it a plain object`);
  }
  let fields = "";
  for (const [key, item] of Object.entries(value)) {
    if (item !== undefined) fields += `,${encode(SPECIAL.test(key) ? `$${key}` : key)}:${encode(item)}`;
  }
  return `{${fields.slice(1)}}`;
}

/** Reads an array or an object. An integer past 2^53 becomes a `bigint`. */
export function decode(text: string): unknown {
  const marked = LONG_NUMBER.test(text) ? text.replace(TEXT_OR_NUMBER, markLong) : text;
  const plain: unknown = JSON.parse(marked);
  return marked.includes('"$') ? enrich(plain) : plain;
}

/** The gateway never writes a `$float` as a list, so this form is free. */
function markLong(token: string): string {
  return /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `{"$float":["${token}"]}` : token;
}

interface Forms {
  $ref?: string;
  $bytes?: string;
  $float?: string | [string];
  $map?: [unknown, unknown][];
}

function enrich(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(enrich);
  const { $ref, $bytes, $float, $map } = value as Forms;
  if ($bytes !== undefined) return new Uint8Array(Buffer.from($bytes, "base64"));
  if (Array.isArray($float)) return BigInt($float[0]);
  if ($float !== undefined) return Number($float.replace("inf", "Infinity"));
  if ($map !== undefined) return new Map($map.map(([key, item]) => [enrich(key), enrich(item)]));
  const fields = Object.entries(value);
  if ($ref !== undefined && fields.length === 1) return new Ref($ref);
  return Object.fromEntries(
    fields.map(([key, item]) => {
      if (key === "$ref") return [key, new Ref(item as string)];
      // Beside a reference, a vat's own keys keep their extra `$`, so that none takes its place.
      return [$ref === undefined && SPECIAL.test(key) ? key.slice(1) : key, enrich(item)];
    }),
  );
}
