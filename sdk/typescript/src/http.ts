// HTTP on plain sockets. Node's own client and undici each took more CPU than all the rest of a call (journal/doors.md).

import { Buffer } from "node:buffer";
import net from "node:net";
import tls from "node:tls";
import { Alarm } from "./alarm.js";
import { type Headers, type Reply, ReplyReader } from "./replies.js";

export type { Headers, Reply };

export interface NoReply {
  cause: Error;
  /** Whether the gateway may have got the request. */
  sent: boolean;
  /** Whether another try there would end the same way. */
  hopeless: boolean;
}

type Dial = (onread: net.OnReadOpts) => net.Socket;

const received = Buffer.allocUnsafeSlow(128 << 10); // each connection empties it at once

/** It keeps its process alive only while it has a request. */
class Connection {
  readonly socket: net.Socket;
  readonly #reader = new ReplyReader();
  readonly #alarm = new Alarm(() => this.fail(new Error("timed out")));
  #connected = false;
  #unsent = "";
  #settle: ((outcome: Reply | NoReply) => void) | undefined;

  constructor(dial: Dial) {
    this.socket = dial({ buffer: received, callback: (length) => this.#take(length) });
    this.socket.setNoDelay().setKeepAlive(true, 1000);
    this.socket.once(this.socket instanceof tls.TLSSocket ? "secureConnect" : "connect", () => {
      this.#connected = true;
      this.socket.write(this.#unsent);
      this.#unsent = "";
    });
    this.socket.on("error", (cause) => this.fail(cause));
    this.socket.on("end", () => {
      const reply = this.#reader.end();
      if (reply) this.#end(reply);
      else this.fail(new Error("the connection was closed before the end of a reply"));
    });
  }

  send(request: string, timeoutMs: number, settle: (outcome: Reply | NoReply) => void): void {
    this.#settle = settle;
    this.#alarm.set(timeoutMs);
    this.socket.ref();
    if (this.#connected) this.socket.write(request);
    else this.#unsent = request;
  }

  fail(cause: Error): void {
    this.#end({ cause, sent: this.#connected, hopeless: Boolean((this.socket as tls.TLSSocket).authorizationError) });
  }

  close(): void {
    this.#alarm.close();
    this.socket.destroy();
  }

  #take(length: number): true {
    try {
      if (!this.#settle) throw new Error("nothing was asked"); // it would pass for the next reply
      const reply = this.#reader.feed(received, length);
      if (reply) this.#end(reply);
    } catch (cause) {
      this.fail(cause as Error);
    }
    return true;
  }

  #end(outcome: Reply | NoReply): void {
    const settle = this.#settle;
    this.#settle = undefined;
    this.#alarm.lift();
    if ("cause" in outcome || !this.#reader.reusable || this.socket.writableLength > 0) this.close();
    else this.socket.unref();
    settle?.(outcome);
  }
}

function dialer(url: URL, ca?: string | Uint8Array): Dial {
  const host = url.hostname.replace(/^\[|\]$/g, "");
  if (url.protocol === "http:") return (onread) => net.connect({ host, port: Number(url.port || 80), onread });
  const secure = { servername: net.isIP(host) ? undefined : host, ca: ca === undefined ? ca : Buffer.from(ca) };
  return (onread) => tls.connect({ host, port: Number(url.port || 443), ...secure, ...{ onread } });
}

function lines(headers: Headers): string {
  let text = "";
  for (const name of Object.keys(headers)) text += `${name}: ${headers[name]}\r\n`;
  return text;
}

/** The connections to one gateway. */
export class Gateway {
  readonly url: string;
  readonly #dial: Dial;
  readonly #prefix: string;
  readonly #commonHeaders: string;
  readonly #idle: Connection[] = [];
  readonly #latestHeads = new Map<string, { headers: Readonly<Headers>; text: string }>();

  constructor(endpoint: string, commonHeaders: Headers, ca?: string | Uint8Array) {
    const url = URL.parse(endpoint);
    if (!url || !["http:", "https:"].includes(url.protocol) || url.username || url.password || url.search) {
      throw new TypeError("endpoint must be a gateway's URL with no user or query, such as http://127.0.0.1:7400");
    }
    this.#prefix = url.pathname.replace(/\/+$/, "");
    this.url = url.origin + this.#prefix;
    this.#dial = dialer(url, ca);
    this.#commonHeaders = lines({ host: url.host, ...commonHeaders });
  }

  post(
    path: string,
    headers: Readonly<Headers>,
    body: string,
    timeoutMs: number,
    signal?: AbortSignal,
  ): Promise<Reply | NoReply> {
    return new Promise((resolve) => {
      if (signal?.aborted) return resolve({ cause: new Error("aborted"), sent: false, hopeless: false });
      while (this.#idle.at(-1)?.socket.destroyed) this.#idle.pop();
      const connection = this.#idle.pop() ?? new Connection(this.#dial);
      const giveUp = () => connection.fail(new Error("aborted"));
      signal?.addEventListener("abort", giveUp);
      connection.send(`${this.#head(path, headers)}${Buffer.byteLength(body)}\r\n\r\n${body}`, timeoutMs, (outcome) => {
        signal?.removeEventListener("abort", giveUp);
        if (!connection.socket.destroyed) this.#idle.push(connection);
        resolve(outcome);
      });
    });
  }

  /** Up to the length. Most requests to a path have the very same headers. */
  #head(path: string, headers: Readonly<Headers>): string {
    const latest = this.#latestHeads.get(path);
    if (latest?.headers === headers) return latest.text;
    const text = [
      `POST ${this.#prefix}${path} HTTP/1.1\r\n`,
      this.#commonHeaders,
      lines(headers),
      "content-length: ",
    ].join("");
    this.#latestHeads.set(path, { headers, text });
    return text;
  }

  close(): void {
    for (const connection of this.#idle.splice(0)) connection.close();
  }
}
