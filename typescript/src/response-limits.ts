// Limits on a response, which apply before it is decoded. An empty element takes 2 bytes on the wire and over 100 in memory.
import { type DescMessage, type DescMethod, ScalarType } from "@bufbuild/protobuf";
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";

import { requireCondition } from "./encoding.js";
import { BulrushService } from "./generated/bulrush/v1/bulrush_pb.js";

const MAX_RESPONSE_BYTES = 32 * 2 ** 20;
/** Limits the JSON of an error or of the end of a stream. */
const MAX_JSON_BYTES = 64 * 2 ** 10;
/** Twice the number of messages in a page that ends with a block of 65,535 transfers. */
const MAX_ELEMENT_COUNT = 2 ** 18;
/** Limits the decoding time of a message that repeats a scalar field. */
const MAX_FIELD_COUNT = 8 * MAX_ELEMENT_COUNT;
/** A message of a stream follows one byte of flags and its u32 length. */
const ENVELOPE_HEADER_BYTES = 5;

/** Counts the fields and the elements of all messages of one response. */
class ElementCounter {
  #elementCount = 0;
  #fieldCount = 0;

  /** The decoder ignores the wire type of a known field, so a false one is refused. No message of the API is recursive or has a fixed-width field. */
  addMessage(encoded: Uint8Array, descriptor: DescMessage): void {
    this.#addElements(1);
    for (const reader = new BinaryReader(encoded); reader.pos < reader.len;) {
      requireCondition(++this.#fieldCount <= MAX_FIELD_COUNT, `the response has over ${MAX_FIELD_COUNT} fields`);
      const [fieldNumber, wireType] = reader.tag();
      const field = descriptor.fields.find(({ number }) => number === fieldNumber);
      const isDelimited = field?.message !== undefined || field?.scalar === ScalarType.STRING || field?.scalar === ScalarType.BYTES;
      const isPacked = field?.fieldKind === "list" && !isDelimited && wireType === WireType.LengthDelimited;
      const isExpectedType = field ? wireType === (isDelimited || isPacked ? WireType.LengthDelimited : WireType.Varint) : wireType !== WireType.StartGroup;
      requireCondition(isExpectedType, `field ${fieldNumber} of ${descriptor.name} has the wire type ${wireType}`);
      if (field?.message) this.addMessage(reader.bytes(), field.message);
      else if (isPacked) this.#addElements(reader.bytes().length);
      else reader.skip(wireType, fieldNumber);
      if (field?.fieldKind === "list" && !field.message) this.#addElements(1);
    }
  }

  #addElements(count: number): void {
    requireCondition((this.#elementCount += count) <= MAX_ELEMENT_COUNT, `the response has over ${MAX_ELEMENT_COUNT} elements`);
  }
}

/** Forwards each message of a response to method once it is complete and within the limits. */
class ResponseLimiter implements Transformer<Uint8Array, Uint8Array> {
  readonly #counter = new ElementCounter();
  #buffer = new Uint8Array();
  #receivedBytes = 0;
  #forwardedBytes = 0;
  #jsonBytes = 0;

  constructor(private readonly method: DescMethod, private readonly isError: boolean) {}

  transform(chunk: Uint8Array, controller: TransformStreamDefaultController<Uint8Array>): void {
    const [byteCount, maxBytes] = [this.#receivedBytes + chunk.length, this.isError ? MAX_JSON_BYTES : MAX_RESPONSE_BYTES];
    requireCondition(byteCount <= maxBytes, `the response exceeds ${maxBytes} bytes`);
    if (byteCount > this.#buffer.length) {
      const buffer = new Uint8Array(Math.min(2 * byteCount, maxBytes));
      buffer.set(this.#buffer.subarray(0, this.#receivedBytes));
      this.#buffer = buffer;
    }
    this.#buffer.set(chunk, this.#receivedBytes);
    this.#receivedBytes = byteCount;
    if (this.method.methodKind !== "unary") this.#forwardEnvelopes(controller);
  }

  flush(controller: TransformStreamDefaultController<Uint8Array>): void {
    if (this.method.methodKind !== "unary") return;
    const body = this.#buffer.subarray(0, this.#receivedBytes);
    if (!this.isError) this.#counter.addMessage(body, this.method.output);
    controller.enqueue(body);
  }

  #forwardEnvelopes(controller: TransformStreamDefaultController<Uint8Array>): void {
    const [view, startOffset] = [new DataView(this.#buffer.buffer), this.#forwardedBytes];
    while (this.#forwardedBytes + ENVELOPE_HEADER_BYTES <= this.#receivedBytes) {
      const [flags, length] = [view.getUint8(this.#forwardedBytes), view.getUint32(this.#forwardedBytes + 1)];
      const endOffset = this.#forwardedBytes + ENVELOPE_HEADER_BYTES + length;
      if (endOffset > this.#receivedBytes) break;
      if (flags === 0) this.#counter.addMessage(this.#buffer.subarray(endOffset - length, endOffset), this.method.output);
      else requireCondition((this.#jsonBytes += ENVELOPE_HEADER_BYTES + length) <= MAX_JSON_BYTES, `the end of the stream exceeds ${MAX_JSON_BYTES} bytes`);
      this.#forwardedBytes = endOffset;
    }
    if (this.#forwardedBytes > startOffset) controller.enqueue(this.#buffer.subarray(startOffset, this.#forwardedBytes));
  }
}

/** A node must not be able to direct the client to another host, or to exhaust its memory. */
export function limitResponses(fetchResponse: typeof fetch): typeof fetch {
  return async (input, options) => {
    const url = input instanceof Request ? input.url : input.toString();
    const method = BulrushService.methods.find(({ name }) => url.endsWith(`/${name}`))!;
    const response = await fetchResponse(input, { ...options, redirect: "error" });
    return new Response(response.body?.pipeThrough(new TransformStream(new ResponseLimiter(method, response.status !== 200))), response);
  };
}
