/** Payloads and results. A `Uint8Array` travels as it is, `undefined` as no bytes, and anything else as JSON. */

import { isUtf8 } from "node:buffer";
import { randomUUID } from "node:crypto";
import { types } from "node:util";

/** Node.js 20 has no `JSON.rawJSON`, so a large whole number passes through `JSON` as a string that begins so. */
const BIGINT_MARK = `bigint-${randomUUID()}:`;
const MARKED_BIGINT = new RegExp(`"${BIGINT_MARK}(-?\\d+)"`, "g");
/** Strings are matched so that the digits within them are passed over. */
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
const LONG_WHOLE_NUMBER = /^-?\d{16,}$/;
/** From here on JSON writes a number with an exponent, so no reader takes it for exact. */
const WRITTEN_WITH_EXPONENT = 1e21;
/** Anything deeper may be a cycle, which is left to `JSON.stringify` to find. */
const PLAIN_DEPTH = 16;
/** As it is written, and as tsc, Babel and esbuild compile it for older targets. */
const READS_PRIVATE_FIELD = /this\.#|_classPrivateFieldGet|__privateGet/;

const showingPrivateFields = new WeakMap<object, boolean>();
const utf8 = new TextDecoder("utf-8", { fatal: true });

/** Bytes that have come from Gavel. */
export class Payload {
  readonly bytes: Uint8Array;

  constructor(bytes: Uint8Array) {
    // They come as a view of a frame. Whoever sent or transferred `bytes.buffer` would take other jobs' with them.
    this.bytes = new Uint8Array(bytes);
  }

  /** Throws unless they are UTF-8. */
  text(): string {
    return utf8.decode(this.bytes);
  }

  /**
   * `undefined` if there are no bytes. A whole number that a `number` cannot hold exactly is a `bigint`.
   * Nothing checks that the value is a `T`.
   */
  json<T = unknown>(): T {
    if (this.bytes.length === 0) return undefined as T;
    const text = this.text();
    const value = JSON.parse(text);
    return mayBeRounded(value) ? JSON.parse(text.replace(STRING_OR_NUMBER, markIfInexact), unmark) : value;
  }

  /** For showing a job or a transaction: the JSON itself if a `number` holds it exactly, or else text, or base64. */
  toJSON(): unknown {
    if (this.bytes.length === 0) return null;
    if (!isUtf8(this.bytes)) return Buffer.from(this.bytes).toString("base64");
    try {
      const value = JSON.parse(this.text());
      return mayBeRounded(value) ? this.text() : value;
    } catch {
      return this.text();
    }
  }
}

function mayBeRounded(parsed: unknown): boolean {
  const stack = [parsed];
  while (stack.length > 0) {
    const value = stack.pop();
    if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER) return true;
    if (typeof value === "object" && value !== null) for (const member of Object.values(value)) stack.push(member);
  }
  return false;
}

function markIfInexact(token: string): string {
  return LONG_WHOLE_NUMBER.test(token) && !Number.isSafeInteger(Number(token)) ? `"${BIGINT_MARK}${token}"` : token;
}

function unmark(_name: string, value: unknown): unknown {
  return typeof value === "string" && value.startsWith(BIGINT_MARK) ? BigInt(value.slice(BIGINT_MARK.length)) : value;
}

/** `settled` has the values of any promises within it. */
export function encode(value: unknown, settled?: ReadonlyMap<unknown, unknown>): Uint8Array {
  if (value instanceof Payload) return value.bytes;
  if (types.isUint8Array(value)) return value;

  if (isPlainData(value, PLAIN_DEPTH)) return Buffer.from(JSON.stringify(value) ?? "");

  let hasBigint = false;
  function replace(this: Record<string, unknown>, name: string, converted: unknown): unknown {
    let given = this[name] as { toJSON?: (name: string) => unknown } | undefined;
    let member = converted;
    if (settled?.has(member)) {
      given = settled.get(member) as typeof given;
      member = typeof given?.toJSON === "function" ? given.toJSON(name) : given;
    }
    if (given instanceof Payload) member = given.json();
    if (typeof member === "bigint") {
      hasBigint = true;
      return `${BIGINT_MARK}${member}`;
    }
    if (member === null && types.isDate(given)) throw new TypeError("JSON has no invalid Date");
    refuseLoss(member);
    return member;
  }
  const text = JSON.stringify(value, replace) ?? "";
  return Buffer.from(hasBigint ? text.replace(MARKED_BIGINT, "$1") : text);
}

/** Whether `JSON.stringify` needs no replacer for it, which would make that several times slower. */
function isPlainData(value: unknown, depth: number): boolean {
  if (typeof value === "number") return Math.abs(value) <= Number.MAX_SAFE_INTEGER;
  if (typeof value === "string" || typeof value === "boolean" || value === null || value === undefined) return true;
  if (depth === 0) return false;

  const prototype = Object.getPrototypeOf(value);
  if (prototype !== Object.prototype && prototype !== Array.prototype) return false;
  return Object.values(value).every((member) => isPlainData(member, depth - 1));
}

/** `JSON.stringify` would silently round these, leave them out, or make `null` or `{}` of them. */
function refuseLoss(value: unknown): void {
  if (typeof value === "number") {
    const size = Math.abs(value);
    if (!Number.isFinite(value)) throw new TypeError(`JSON has no ${value}`);
    if (size > Number.MAX_SAFE_INTEGER && size < WRITTEN_WITH_EXPONENT) {
      throw new RangeError(`${value} is beyond 2^53, so it may have been rounded; use a bigint or a string`);
    }
  } else if (typeof value === "function" || typeof value === "symbol") {
    throw new TypeError(`JSON has no ${typeof value}`);
  } else if (typeof value === "object" && value !== null && !Array.isArray(value) && isOpaque(value)) {
    throw new TypeError(
      `JSON has no ${value.constructor?.name || "such object"}; convert it first, or give it a toJSON`,
    );
  }
}

function isOpaque(value: object): boolean {
  if (Object.getPrototypeOf(value) === Object.prototype) return false;
  // Maps, sets, typed arrays, generators and streams; and then what has no properties to show, such as a `Blob` or
  // an instance whose fields are all private.
  if (Symbol.iterator in value || Symbol.asyncIterator in value) return true;
  if (types.isPromise(value) || types.isNativeError(value)) return true;
  const isPlain = isPlainObject(value) && Object.prototype.toString.call(value) === "[object Object]";
  return !isPlain && (Object.keys(value).length === 0 || showsPrivateFields(Object.getPrototypeOf(value)));
}

/** Whether a getter gives out a `#field`, which JSON would leave out. Only its source can tell. */
function showsPrivateFields(prototype: object | null): boolean {
  if (prototype === null) return false;
  let shows = showingPrivateFields.get(prototype);
  if (shows === undefined) {
    const getters = Object.values(Object.getOwnPropertyDescriptors(prototype)).map(({ get }) => String(get));
    shows =
      getters.some((source) => READS_PRIVATE_FIELD.test(source)) ||
      showsPrivateFields(Object.getPrototypeOf(prototype));
    showingPrivateFields.set(prototype, shows);
  }
  return shows;
}

/** Of this realm or of another, such as a test runner's. */
export function isPlainObject(value: object): boolean {
  const prototype = Object.getPrototypeOf(value);
  return prototype === null || Object.getPrototypeOf(prototype) === null;
}
