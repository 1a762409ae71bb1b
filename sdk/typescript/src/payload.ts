/** Payloads and results. A `Uint8Array` travels as it is, `undefined` as no bytes, and anything else as JSON. */

/** Bytes that have come from Gavel. */
export class Payload {
  constructor(readonly bytes: Uint8Array) {}

  /** Throws unless they are UTF-8. */
  text(): string {
    return new TextDecoder("utf-8", { fatal: true }).decode(this.bytes);
  }

  /** `undefined` if there are no bytes. Nothing checks that the value is a `T`. */
  json<T = unknown>(): T {
    return this.bytes.length === 0 ? (undefined as T) : JSON.parse(this.text());
  }
}

export function encode(value: unknown): Uint8Array {
  if (value instanceof Payload) return value.bytes;
  if (value instanceof Uint8Array) return value;
  return Buffer.from(JSON.stringify(value, refuseLoss) ?? "");
}

/** `JSON.stringify` would silently leave these out, or make `null` or `{}` of them. */
function refuseLoss(_name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`JSON has no ${value}`);
  const isOpaque = [Map, Set, ArrayBuffer, Promise, Function].some((type) => value instanceof type);
  if (isOpaque) throw new TypeError(`JSON has no ${value?.constructor.name}; convert it first`);
  return value;
}
