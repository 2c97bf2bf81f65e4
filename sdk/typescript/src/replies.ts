// Reads HTTP/1.1's replies. It is strict: whatever leaves the end of a reply in doubt is an error.

import { Buffer } from "node:buffer";

/** By their names in lower case. */
export type Headers = Record<string, string>;

export interface Reply {
  status: number;
  /** Only those that a client heeds. */
  headers: Headers;
  body: string;
  /** One call's part of the body, if several have travelled together. */
  parsed?: Record<string, unknown>;
}

const MAX_HEAD = 64 << 10;
const STATUS = /^HTTP\/1\.([01]) ([1-5]\d\d)(?: |\r\n|$)/;
const NAMES = [
  "content-length",
  "lethe-valid-for-ms",
  "lethe-route",
  "lethe-date",
  "connection",
  "transfer-encoding",
  "retry-after",
];
const HEEDED = new RegExp(`\r\n(${NAMES.join("|")}):(.*)`, "gi");

const broken = (what: string) => new Error(`the reply is not HTTP: it has ${what}`);

/** Takes what one connection receives, and gives one reply for each request. */
export class ReplyReader {
  /** Whether the connection may take another request, after a reply. */
  reusable = false;
  #next: "head" | "body" | "size" | "chunk" | "chunk's end" | "trailer" = "head";
  #status = 0;
  #headers: Headers = {};
  #left = 0; // of the body or the chunk
  #parts: Buffer[] = [];
  #unfinished: Buffer | undefined; // the beginning of a head or a line

  /** It copies what it keeps of the data. */
  feed(data: Buffer): Reply | undefined {
    if (this.#unfinished) data = Buffer.concat([this.#unfinished, data]);
    this.#unfinished = undefined;
    for (let at = 0; ;) {
      if (this.#next === "body" || this.#next === "chunk") {
        const part = data.subarray(at, at + this.#left);
        at += part.length;
        this.#left -= part.length;
        if (this.#next === "body" && this.#left === 0) return this.#finish(part, at < data.length);
        this.#parts.push(Buffer.from(part));
        if (this.#left > 0) return undefined;
        this.#next = "chunk's end";
      }
      const mark = this.#next === "head" ? "\r\n\r\n" : "\r\n";
      const end = data.indexOf(mark, at, "latin1");
      if (end < 0) {
        if (data.length - at > MAX_HEAD) throw broken("headers without an end");
        this.#unfinished = Buffer.from(data.subarray(at));
        return undefined;
      }
      const text = data.toString("latin1", at, end);
      at = end + mark.length;
      if (this.#next === "head") this.#takeHead(text);
      else if (this.#next !== "trailer") this.#takeChunksLine(text);
      else if (text === "") return this.#finish(Buffer.alloc(0), at < data.length);
    }
  }

  /** Gives the reply that the end of the connection completes, if there is one. */
  end(): Reply | undefined {
    return this.#next === "body" && this.#left === Infinity ? this.#finish(Buffer.alloc(0), true) : undefined;
  }

  #takeHead(head: string): void {
    const status = STATUS.exec(head);
    if (!status || status[2] === "101") throw broken("no status");
    this.#status = Number(status[2]);
    if (this.#status < 200) return;
    const headers: Headers = (this.#headers = {});
    for (let field; (field = HEEDED.exec(head));) {
      const name = NAMES[NAMES.indexOf(field[1]!.toLowerCase())]!; // a constant is a much quicker key
      headers[name] = headers[name] === undefined ? field[2]!.trim() : `${headers[name]},${field[2]}`;
    }
    const { "content-length": length, "transfer-encoding": coding, connection } = headers;
    if (length !== undefined && (coding !== undefined || !/^\d{1,15}$/.test(length))) throw broken("no clear length");
    if (coding !== undefined && coding.toLowerCase() !== "chunked") throw broken("an unknown transfer encoding");
    this.reusable = status[1] === "1" && !(connection && /close/i.test(connection));
    this.#next = coding === undefined ? "body" : "size";
    this.#left = this.#status === 204 || this.#status === 304 ? 0 : Number(length ?? Infinity);
  }

  #takeChunksLine(line: string): void {
    if (this.#next === "size" ? !/^[\da-f]{1,12}\s*(;|$)/i.test(line) : line !== "") throw broken("a broken chunk");
    this.#left = parseInt(line, 16);
    this.#next = this.#next === "chunk's end" ? "size" : this.#left > 0 ? "chunk" : "trailer";
  }

  #finish(last: Buffer, spoiled: boolean): Reply {
    const body = (this.#parts.length > 0 ? Buffer.concat([...this.#parts.splice(0), last]) : last).toString();
    this.#next = "head";
    this.reusable &&= !spoiled;
    return { status: this.#status, headers: this.#headers, body };
  }
}
