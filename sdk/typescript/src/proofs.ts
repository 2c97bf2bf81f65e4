// Checks the signed proofs of erases, without any cluster. A proof is a compact JSON Web Signature.

import { createHash, createPublicKey, type JsonWebKey, type KeyObject, verify } from "node:crypto";
import { InvalidProofError, InvalidRequestError } from "./errors.js";
import type { EraseName, Receipt } from "./types.js";
import * as wire from "./wire.js";

/** What `lethe status --receipt-keys` prints, parsed or not. */
export type ReceiptKeys = string | Uint8Array | { keys: readonly object[] };

/**
 * Gives what a proof says, or throws InvalidProofError. With an owner, it must be the proof of the erase of that whole
 * owner, or of just the namespace or key given.
 */
export function verifyReceipt(proof: string, publicKeys: ReceiptKeys, erased?: EraseName): Receipt {
  const said = signed(proof, keysIn(publicKeys));
  if (erased) {
    if (said.subject === undefined) {
      throw new InvalidProofError(
        "the proof does not say what was erased; name the erase when you ask for its receipt",
      );
    }
    if (wire.scopeOf(erased) !== said.scope || subject(said.salt as string, erased) !== said.subject) {
      throw new InvalidProofError("the proof is that of another erase; give the names exactly as the erase did");
    }
  }
  return wire.receipt({ ...said, proof });
}

function keysIn(given: ReceiptKeys): Map<unknown, KeyObject> {
  try {
    const text = given instanceof Uint8Array ? new TextDecoder().decode(given) : given;
    const { keys } = (typeof text === "string" ? JSON.parse(text) : text) as { keys: JsonWebKey[] };
    return new Map(keys.map((key) => [key.kid, createPublicKey({ key, format: "jwk" })]));
  } catch {
    throw new InvalidProofError("the keys are not what `lethe status --receipt-keys` prints");
  }
}

function signed(proof: string, keys: Map<unknown, KeyObject>): wire.Json {
  const [, head = "", body = "", signature = ""] = /^\s*([\w-]+)\.([\w-]+)\.([\w-]*)\s*$/.exec(proof) ?? [];
  const header = parsed(head);
  if (header?.typ !== "lethe-receipt") {
    throw new InvalidProofError("this is not a proof; give the field proof of an erase or of its receipt");
  }
  const key = keys.get(header.kid);
  if (key?.asymmetricKeyType !== "ed25519") {
    throw new InvalidProofError("the proof's key is not among these; list the cluster's keys again");
  }
  const bytes = Buffer.from(signature, "base64url"); // which several texts give
  if (bytes.toString("base64url") !== signature || !verify(null, Buffer.from(`${head}.${body}`), key, bytes)) {
    throw new InvalidProofError("the signature does not hold, so the proof was altered or forged");
  }
  return parsed(body)!;
}

function parsed(part: string): wire.Json | undefined {
  try {
    return JSON.parse(Buffer.from(part, "base64url").toString()) as wire.Json;
  } catch {
    return undefined;
  }
}

function subject(salt: string, { owner, namespace = [], key }: EraseName): string {
  if (typeof owner !== "string") throw new InvalidRequestError("owner is missing");
  const hash = createHash("sha256").update(salt, "hex");
  for (const part of [owner, ...namespace, ...(key === undefined ? [] : [key])]) {
    const length = Buffer.alloc(4);
    length.writeUInt32BE(Buffer.byteLength(part));
    hash.update(length).update(part);
  }
  return hash.digest("hex").slice(0, 32);
}
