import type { Validity } from "../../clock.js";
import { InvalidRequestError } from "../../errors.js";
import type * as t from "../../types.js";
import { memoriesOf, nameOf } from "../runs.js";
import { unpack } from "./codec.js";
import { broken, type ReadOp, type Records, type Stored } from "./records.js";

const READS_AT_ONCE = 7; // each may add a whole record to a reply that is full

/** The checkpoint that a read began from has gone meanwhile. */
class Overtaken extends Error {}

export const unlessOvertaken = <T>(result: Promise<T>): Promise<T | undefined> =>
  result.catch((error: unknown) => {
    if (error instanceof Overtaken) return undefined;
    throw error;
  });

/** Reads what a head leads to. Each request reads the head too, so it never finds a part of an erased state. */
export class Reading<Fields = object> {
  constructor(
    private readonly records: Records,
    readonly head: Stored<Fields>,
    private validity: Validity,
  ) {
    if (head.value.js === undefined) {
      throw new InvalidRequestError(
        "Python's LetheSaver wrote this thread, and LangGraph.js cannot read its checkpoints; use Python, or another thread id",
      );
    }
  }

  /** Gives all that the reads find, on all their pages, by name. */
  async gather<V = object>(reads: ReadOp[]): Promise<Map<string, Stored<V>>> {
    const [found, waiting] = [new Map<string, Stored<V>>(), [...reads]];
    while (waiting.length > 0) {
      const sent = waiting.splice(0, READS_AT_ONCE);
      for (const [i, reply] of (await this.read(sent)).entries()) {
        const op = sent[i]!;
        for (const each of memoriesOf(reply)) found.set(nameOf(each), each as Stored<V>);
        if ("list" in op && "cursor" in reply && reply.cursor)
          waiting.push({ list: { ...op.list, cursor: reply.cursor } });
      }
    }
    return found;
  }

  async read(reads: ReadOp[]): Promise<(t.Found | t.Page)[]> {
    const [{ client, owner }, { namespace, key, createdAt }] = [this.records, this.head];
    const [again, ...replies] = await client.batch({ owner, operations: [{ get: { namespace, key } }, ...reads] });
    if (again.memory?.createdAt.getTime() !== createdAt.getTime()) throw new Overtaken();
    this.validity = again.validity;
    return replies;
  }

  /** Gives the content that a record was made with. */
  async open<T>({ value: { js = [] } }: Stored): Promise<T> {
    if (typeof js === "string") return unpack(js) as T;
    const pieces = await this.gather(js.map((key) => ({ get: { namespace: this.records.at("pieces"), key } })));
    if (pieces.size < js.length) throw broken();
    return unpack([...pieces.values()].map(({ value }) => value.js).join("")) as T;
  }

  /** Gives a result of this reading, or nothing if the head has gone by its end. */
  whileItLives<T>(result: Promise<T>): Promise<T | undefined> {
    return unlessOvertaken(result.then((got) => (this.validity.lapsed ? this.read([]).then(() => got) : got)));
  }
}
