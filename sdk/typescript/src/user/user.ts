import type { Lethe } from "../client.js";
import { InvalidRequestError } from "../errors.js";
import type * as t from "../types.js";
import { HEAD, heads, ROOT } from "./layout.js";
import { readWhole } from "./reading.js";
import { checkNumber, Thread } from "./thread.js";
import { isRead, type UserOperation, type UserOptions, type UserPut, Work } from "./work.js";

/** A thread in a user's list. */
export interface ThreadInfo {
  id: string;
  /** Of its last append. */
  updatedAt: Date;
}

export interface Under {
  /** The namespace that holds the threads. By default `["threads"]`. */
  under?: t.Namespace;
}

function rootOf({ under = ROOT }: Under): t.Namespace {
  if (typeof under === "string") throw new InvalidRequestError('under must be a list of labels, such as ["threads"]');
  return under;
}

/**
 * One piece of work for one owner, such as a request. Make a new one for each. Its calls are the client's, without the
 * owner. Its puts and appends throw StaleEpochError once the owner has been erased or cleared since it was made, or
 * another has erased anything that it has read or saved.
 */
export class User {
  readonly #work: Work;

  constructor(
    client: Lethe,
    readonly owner: string,
    options: UserOptions = {},
  ) {
    this.#work = new Work(client, owner, { ...options });
  }

  async get<V = unknown>(get: t.Get): Promise<t.Found<V>> {
    return (await this.batch([{ get }]))[0] as t.Found<V>;
  }

  async list<V = unknown>(list: t.List = {}): Promise<t.Page<V>> {
    return (await this.batch([{ list }]))[0] as t.Page<V>;
  }

  async search<V = unknown>(search: t.Search): Promise<t.Page<V>> {
    return (await this.batch([{ search }]))[0] as t.Page<V>;
  }

  async put(put: UserPut): Promise<t.Written> {
    return (await this.batch([{ put }]))[0];
  }

  async eraseKey(erase: t.Name): Promise<t.Erased> {
    return (await this.batch([{ erase }]))[0];
  }

  batch<const Ops extends readonly UserOperation[]>(
    operations: Ops,
  ): Promise<{ -readonly [I in keyof Ops]: t.ResultOf<Ops[I]> }> {
    const send = () => this.#work.batch(operations);
    return (operations.every(isRead) ? send() : this.#work.inTurn(send)) as never;
  }

  /** Sends nothing. A thread exists from its first append. */
  thread<M = unknown>(id: string, options: Under = {}): Thread<M> {
    return new Thread<M>(this.#work, rootOf(options), id);
  }

  /** Gives the last appended to first: 20, unless there is a limit. Infinity gives all. */
  async threads({ limit = 20, offset = 0, ...where }: Under & { limit?: number; offset?: number } = {}) {
    const [list, end] = [heads(rootOf(where)), checkNumber(offset) + checkNumber(limit)];
    const name = { namespace: list.namespace, key: HEAD };
    // A record apart from its thread would miss a touch, which changes the thread's lifetime. So this goes by the heads.
    return readWhole(this.#work.client, this.owner, name, { list, number: Infinity }, (_, records): ThreadInfo[] =>
      records
        .filter(({ namespace, key }) => key === HEAD && namespace.length === list.namespace.length + 1)
        .sort((a, b) => b.updatedAt.getTime() - a.updatedAt.getTime() || b.revision - a.revision)
        .slice(offset, end)
        .map(({ namespace, updatedAt }) => ({ id: namespace.at(-1)!, updatedAt })),
    );
  }

  /** Yields each thread with its messages. */
  async *export<M = unknown>(options: Under = {}): AsyncGenerator<ThreadInfo & { messages: M[] }, void> {
    for (const info of await this.threads({ ...options, limit: Infinity })) {
      const messages = await this.thread<M>(info.id, options).messages();
      if (messages.length > 0) yield { ...info, messages };
    }
  }
}
