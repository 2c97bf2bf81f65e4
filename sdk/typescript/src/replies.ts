import { Buffer } from "node:buffer";
import { HTTPParser } from "http-parser-js";

/** By their names in lower case. */
export type Headers = Record<string, string>;

export interface Reply {
  status: number;
  /** Only those that a client heeds. Several replies may share them. */
  headers: Headers;
  body: string;
  /** One call's part of the body, if several have travelled together. */
  parsed?: Record<string, unknown>;
}

const HEEDED = [
  "content-length",
  "transfer-encoding",
  "lethe-valid-for-ms",
  "lethe-route",
  "lethe-date",
  "lethe-direct",
  "retry-after",
];

/** The parser counts all of the piece that ends a reply towards the next head, which may have 80 KiB. */
const PIECE_BYTES = 64 << 10;

const PLAIN_SUCCESS = /^HTTP\/1\.1 200 (?!.*content-length)/is;
const KNOWN_HEADS = 4;
const KNOWN_HEAD_BYTES = 400;

interface Head {
  headers: string[];
  statusCode: number;
  shouldKeepAlive: boolean;
}

/** The parser gives a head in parts once a program has put it in the place of Node's own. */
const headOf = (parts: unknown[]) =>
  (parts.length === 1 ? parts[0] : { headers: parts[2], statusCode: parts[5], shouldKeepAlive: parts[8] }) as Head;

/** Takes what one connection receives, and gives one reply for each request. */
export class ReplyReader {
  /** Whether the connection may take another request, after a reply. */
  reusable = false;
  readonly #parser = new HTTPParser(HTTPParser.RESPONSE);
  #isBetweenReplies = true;
  /** By all that comes before the length, the latest first. */
  #known: { start: string; headers: Headers }[] = [];
  #arriving: Reply | undefined;
  #whole: Reply | undefined;
  #parts: Buffer[] = [];

  constructor() {
    this.#parser[HTTPParser.kOnHeadersComplete] = (...parts) => this.#begin(headOf(parts));
    this.#parser[HTTPParser.kOnBody] = (part) => this.#parts.push(part);
    this.#parser[HTTPParser.kOnMessageComplete] = () => this.#complete();
  }

  /**
   * It copies what it keeps of the data.
   *
   * A gateway's successes within one second differ only in their length, which comes last. So a whole reply that
   * begins as one that the parser has passed needs no parsing.
   */
  feed(data: Buffer, length = data.length): Reply | undefined {
    const head = this.#isBetweenReplies ? data.toString("latin1", 0, Math.min(length, KNOWN_HEAD_BYTES)) : "";
    const bodyAt = head.indexOf("\r\n\r\n") + 4;
    const end = `\r\nContent-Length: ${length - bodyAt}\r\n\r\n`;
    if (bodyAt <= end.length || !head.endsWith(end, bodyAt)) return this.#parse(data.subarray(0, length));
    const start = head.slice(0, bodyAt - end.length);
    for (const known of this.#known)
      if (known.start === start)
        return { status: 200, headers: known.headers, body: data.toString("utf8", bodyAt, length) };
    const reply = this.#parse(data.subarray(0, length));
    if (reply?.status === 200 && this.reusable && PLAIN_SUCCESS.test(start))
      this.#known = [{ start, headers: reply.headers }, ...this.#known.slice(0, KNOWN_HEADS - 1)];
    return reply;
  }

  /** Gives the reply that the end of the connection completes, if there is one. */
  end(): Reply | undefined {
    this.#parser.finish();
    return this.#whole;
  }

  #parse(data: Buffer): Reply | undefined {
    this.#isBetweenReplies = false;
    const kept = this.#parts.length;
    for (let at = 0; at < data.length; at += PIECE_BYTES) {
      const outcome = this.#parser.execute(data, at, Math.min(PIECE_BYTES, data.length - at));
      if (typeof outcome !== "number") throw new Error(`the reply is not HTTP: ${outcome.message}`);
    }
    for (let i = kept; i < this.#parts.length; i++) this.#parts[i] = Buffer.from(this.#parts[i]!);
    const reply = this.#whole;
    this.#whole = undefined;
    if (reply && this.#parser.finish()) this.reusable = false; // another has begun
    this.#isBetweenReplies = reply !== undefined && this.reusable;
    return reply;
  }

  #begin({ headers: fields, statusCode: status, shouldKeepAlive }: Head): void {
    this.reusable = shouldKeepAlive && !this.#whole;
    if (status < 200 || this.#whole) return;
    const headers: Headers = {};
    for (let i = 0; i < fields.length; i += 2) {
      const at = HEEDED.indexOf(fields[i]!.toLowerCase());
      if (at >= 0) headers[HEEDED[at]!] ??= fields[i + 1]!;
    }
    const { "content-length": length, ...shared } = headers; // replies of other lengths may come to share them
    const coding = headers["transfer-encoding"]?.toLowerCase();
    if (coding && (coding !== "chunked" || length)) throw new Error("the reply has no clear end");
    this.#arriving = { status, headers: shared, body: "" };
  }

  #complete(): void {
    const parts = this.#parts;
    this.#parts = [];
    if (!this.#arriving) return;
    this.#arriving.body = (parts.length === 1 ? parts[0]! : Buffer.concat(parts)).toString();
    this.#whole = this.#arriving;
    this.#arriving = undefined;
  }
}
