// The parts of the gateway's replies that the console reads.

export type Signal = "go" | "wait" | "stop";
export type Fleet = "app" | "store";
export type Versions = Record<Fleet, number>;
export type Range = { first: number; last: number };

export interface Status {
  release: { signal: Signal; headline: string; findings: { signal: Signal; fact: string; advice: string }[] };
  floors: Versions;
  raises: Raise[];
  nodes: StorageNode[];
  shards: Shard[];
  leases: Holder[];
  migrations: Migration[];
  policies: { namespace: string[]; max_ttl_seconds: number; version: number; state: string; in_doubt?: boolean }[];
}

export interface Raise {
  fleet: Fleet;
  state: string;
  target: number;
  holdouts: Holder[];
  waiting_for: string[];
}

export interface Holder {
  node?: number;
  process: string;
  callers: string[];
  versions: Versions;
  lapses_in_seconds: number;
  evicted: boolean;
}

export interface StorageNode {
  id: number;
  address: string;
  zone: string;
  store_version: number;
  lost: boolean;
  draining: boolean;
  groups: number;
  control: boolean;
  control_leader: boolean;
  up: boolean;
  disk_stalled?: boolean;
  slow?: string;
  behind?: number[];
}

export interface Shard {
  id: number;
  range: Range;
  replicas: number[];
  moving_to: number[];
  unpurged_since: string | null;
  leader: number;
}

export interface Counts {
  to_move: number;
  collisions: number;
  moved: number;
  restored: number;
  mapped_back: number;
  left_out_erased: number;
  left_out_expired: number;
  epochs_audited: number;
}

export interface Migration extends Counts {
  name: string;
  version: number;
  from: object;
  to: object;
  state: string;
  dry_run: boolean;
  pass: { phase: string; done: number; rows_per_second: number; seconds_left: number } | null;
  paused: boolean;
  started_at: string;
  inherited?: boolean;
  waiting_for: string[];
  refusal: string | null;
  report: Report | null;
}

export interface Report {
  migration: string;
  version: number;
  finished_at: string;
  totals: Counts;
  shards: (Counts & { shard: number; range: Range; audited_at: number; restored_at: number })[];
}

export type PastRaise = Pick<Proof, "fleet" | "from" | "version" | "raised_at">;

export interface Proof {
  fleet: Fleet;
  from: number;
  version: number;
  raised_at: string;
  closed_tick: number;
  fence_tick: number;
  raised_tick: number;
  leases: { process: string; versions: Versions; ended: string; at_tick: number }[];
  shards: { shard: number; range: Range; version: number; index: number }[];
}

export interface Receipt {
  state: string;
  erased_at: string;
  purged_at: string | null;
  backups_until: string | null;
  replicas: { node: number; purged_at: string | null; former: boolean; vouched: boolean }[];
}

export interface Page {
  memories: { namespace: string[]; key: string; value: unknown; updated_at: string; expires_at: string | null }[];
  cursor?: string | null;
  epoch: number;
}
