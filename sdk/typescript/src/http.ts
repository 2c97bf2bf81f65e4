// HTTP on plain sockets. Node's own client and undici each took more CPU than all the rest of a call (journal/doors.md).

import { Buffer } from "node:buffer";
import net from "node:net";
import tls from "node:tls";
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

/** While idle it keeps no process alive. While it has a request, that request's timer does. */
class Connection {
  readonly socket: net.Socket;
  readonly #reader = new ReplyReader();
  #connected = false;
  #unsent = "";
  #settle: ((outcome: Reply | NoReply) => void) | undefined;

  constructor(dial: Dial) {
    this.socket = dial({ buffer: received, callback: (length) => this.#take(received.subarray(0, length)) });
    this.socket.setNoDelay().setKeepAlive(true, 1000).unref();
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

  send(request: string, settle: (outcome: Reply | NoReply) => void): void {
    this.#settle = settle;
    if (this.#connected) this.socket.write(request);
    else this.#unsent = request;
  }

  fail(cause: Error): void {
    this.#end({ cause, sent: this.#connected, hopeless: Boolean((this.socket as tls.TLSSocket).authorizationError) });
  }

  #take(data: Buffer): true {
    try {
      if (!this.#settle) throw new Error("nothing was asked"); // it would pass for the next reply
      const reply = this.#reader.feed(data);
      if (reply) this.#end(reply);
    } catch (cause) {
      this.fail(cause as Error);
    }
    return true;
  }

  #end(outcome: Reply | NoReply): void {
    const settle = this.#settle;
    this.#settle = undefined;
    if ("cause" in outcome || !this.#reader.reusable || this.socket.writableLength > 0) this.socket.destroy();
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
    headers: Headers,
    body: string,
    timeoutMs: number,
    signal?: AbortSignal,
  ): Promise<Reply | NoReply> {
    return new Promise((resolve) => {
      if (signal?.aborted) return resolve({ cause: new Error("aborted"), sent: false, hopeless: false });
      while (this.#idle.at(-1)?.socket.destroyed) this.#idle.pop();
      const connection = this.#idle.pop() ?? new Connection(this.#dial);
      const giveUp = () => connection.fail(new Error(signal?.aborted ? "aborted" : "timed out"));
      const timer = setTimeout(giveUp, Math.ceil(timeoutMs)); // Node keeps a list for each length
      signal?.addEventListener("abort", giveUp);
      const head = `POST ${this.#prefix}${path} HTTP/1.1\r\n${this.#commonHeaders}${lines(headers)}`;
      connection.send(`${head}content-length: ${Buffer.byteLength(body)}\r\n\r\n${body}`, (outcome) => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", giveUp);
        if (!connection.socket.destroyed) this.#idle.push(connection);
        resolve(outcome);
      });
    });
  }

  close(): void {
    for (const { socket } of this.#idle.splice(0)) socket.destroy();
  }
}
