import http from "node:http";
import https from "node:https";
import type { TLSSocket } from "node:tls";

export interface Reply {
  status: number;
  headers: http.IncomingHttpHeaders;
  body: string;
}

export interface NoReply {
  cause: Error;
  /** Whether the gateway may have got the request. */
  sent: boolean;
  /** Whether another try there would end the same way. */
  hopeless: boolean;
}

/** The connections to one gateway. They use node:http, which takes a third of the CPU of fetch, and takes a CA. */
export class Gateway {
  readonly url: string;
  readonly #secure: boolean;
  readonly #agent: http.Agent;

  constructor(endpoint: string, ca?: string | Uint8Array) {
    const url = URL.parse(endpoint);
    if (!url || !["http:", "https:"].includes(url.protocol) || url.username || url.password || url.search) {
      throw new TypeError("endpoint must be a gateway's URL with no user or query, such as http://127.0.0.1:7400");
    }
    this.url = url.href.replace(/\/+$/, "");
    this.#secure = url.protocol === "https:";
    this.#agent = this.#secure
      ? new https.Agent({ keepAlive: true, ca: ca === undefined ? ca : Buffer.from(ca) })
      : new http.Agent({ keepAlive: true });
  }

  post(
    path: string,
    headers: http.OutgoingHttpHeaders,
    body: Buffer,
    timeoutMs: number,
    signal?: AbortSignal,
  ): Promise<Reply | NoReply> {
    return new Promise((resolve) => {
      const request = (this.#secure ? https : http).request(this.url + path, {
        method: "POST",
        agent: this.#agent,
        headers,
        signal,
      });
      const timer = setTimeout(() => request.destroy(new Error("timed out")), timeoutMs);
      let sent = false;
      const finish = (outcome: Reply | NoReply) => {
        clearTimeout(timer);
        resolve(outcome);
      };
      const fail = (cause: Error) =>
        finish({ cause, sent, hopeless: Boolean((request.socket as TLSSocket | null)?.authorizationError) });
      request.on("socket", (socket) => {
        if (socket.connecting) socket.once(this.#secure ? "secureConnect" : "connect", () => (sent = true));
        else sent = true;
      });
      request.on("error", fail).on("response", (response) => {
        const chunks: Buffer[] = [];
        response.on("error", fail).on("data", (chunk: Buffer) => chunks.push(chunk));
        response.on("end", () =>
          finish({
            status: response.statusCode ?? 0,
            headers: response.headers,
            body: Buffer.concat(chunks).toString(),
          }),
        );
      });
      request.end(body);
    });
  }

  close(): void {
    for (const idle of Object.values(this.#agent.freeSockets)) idle?.slice().forEach((socket) => socket.destroy());
  }
}
