import { Pool } from "undici";

/** By their names in lower case. */
export type Headers = Record<string, string>;

export interface Reply {
  status: number;
  headers: Headers;
  body: string;
  /** One call's part of the body, if several have travelled together. */
  parsed?: Record<string, unknown>;
}

export interface NoReply {
  cause: Error;
  /** Whether the gateway may have got the request. */
  sent: boolean;
  /** Whether another try there would end the same way. */
  hopeless: boolean;
}

/** The connections to one gateway. */
export class Gateway {
  readonly url: string;
  readonly #open: () => Pool;
  readonly #prefix: string;
  readonly #common: Headers;
  #pool: Pool;

  constructor(endpoint: string, common: Headers, ca?: string | Uint8Array) {
    const url = URL.parse(endpoint);
    if (!url || !["http:", "https:"].includes(url.protocol) || url.username || url.password || url.search) {
      throw new TypeError("endpoint must be a gateway's URL with no user or query, such as http://127.0.0.1:7400");
    }
    this.url = url.href.replace(/\/+$/, "");
    this.#prefix = url.pathname.replace(/\/+$/, "");
    this.#common = common;
    const connect = { ca: ca === undefined ? ca : Buffer.from(ca) };
    this.#open = () => new Pool(url.origin, { connect, headersTimeout: 0, bodyTimeout: 0 });
    this.#pool = this.#open();
  }

  post(path: string, own: Headers, body: string, timeoutMs: number, signal?: AbortSignal): Promise<Reply | NoReply> {
    return new Promise((resolve) => {
      let stop: ((cause: Error) => void) | undefined;
      let failure: Error | undefined;
      let status = 0;
      let headers: Headers = {};
      const chunks: Buffer[] = [];
      const finish = (outcome: Reply | NoReply) => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", abort);
        resolve(outcome);
      };
      const fail = (cause: Error) => {
        finish({ cause, sent: !!stop, hopeless: /CERT|SIGNATURE/.test(String((cause as NodeJS.ErrnoException).code)) });
        if (!failure) stop?.((failure = cause));
        failure = cause;
      };
      const abort = () => fail(new Error("aborted"));
      const timer = setTimeout(() => fail(new Error("timed out")), timeoutMs);
      signal?.addEventListener("abort", abort);
      this.#pool.dispatch(
        { method: "POST", path: this.#prefix + path, headers: { ...this.#common, ...own }, body },
        {
          onRequestStart(controller) {
            if (failure) controller.abort(failure);
            else stop = (cause) => controller.abort(cause);
          },
          onResponseStart(_, code, fields) {
            status = code;
            headers = fields as Headers;
          },
          onResponseData: (_, chunk) => void chunks.push(chunk),
          onResponseEnd: () => finish({ status, headers, body: Buffer.concat(chunks).toString() }),
          onResponseError: (_, cause) => fail(cause),
        },
      );
    });
  }

  close(): void {
    void this.#pool.close();
    this.#pool = this.#open();
  }
}
