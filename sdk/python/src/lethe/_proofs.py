"""Checks the signed proofs of erases, without any cluster."""

import hashlib
import json
from collections.abc import Mapping
from datetime import datetime
from typing import Any

from ._errors import InvalidProofError, InvalidRequestError
from ._operations import Namespace
from ._results import Json, Receipt


def verify_receipt(
    proof: str,
    public_keys: str | bytes | Mapping[str, Any],
    *,
    owner: str | None = None,
    namespace: Namespace = (),
    key: str | None = None,
) -> Receipt:
    """Gives what a proof says, or raises InvalidProofError. The keys are what ``lethe status --receipt-keys`` prints.

    With an owner, it must be the proof of the erase of that whole owner, or of just the namespace or key given.
    """
    said = _signed(proof, public_keys)
    if named := erase_of(owner, namespace, key):
        if "subject" not in said:
            raise InvalidProofError(
                "the proof does not say what was erased; name the erase when you ask for its receipt"
            )
        parts = [part.encode() for part in (owner, *namespace, key) if part is not None]
        text = bytes.fromhex(said["salt"]) + b"".join(len(part).to_bytes(4) + part for part in parts)
        if (named["scope"], hashlib.sha256(text).hexdigest()[:32]) != (said["scope"], said["subject"]):
            raise InvalidProofError("the proof is that of another erase; give the names exactly as the erase did")
    return Receipt(said["state"], said["epoch"], datetime.fromisoformat(said["erased_at"]), {**said, "proof": proof})


def erase_of(owner: str | None, namespace: Namespace, key: str | None) -> Json | None:
    """Gives the narrowest erase that has these names, if there are any."""
    if isinstance(namespace, str):
        raise InvalidRequestError("namespace is one string; give a list of labels")
    if owner is None:
        if namespace or key is not None:
            raise InvalidRequestError("a namespace or a key needs its owner")
        return None
    scope = "key" if key is not None else "namespace" if namespace else "owner"
    return {"owner": owner, "scope": scope, "namespace": namespace, "key": key}


def _signed(proof: str, public_keys: str | bytes | Mapping[str, Any]) -> Json:
    try:
        import cryptography  # noqa: F401, since PyJWT would only say that no key is usable
        import jwt
    except ImportError as error:
        raise ImportError("verify_receipt needs: pip install 'lanternway-lethe[proofs]'") from error
    try:
        keys = jwt.PyJWKSet((json.loads(public_keys) if isinstance(public_keys, str | bytes) else public_keys)["keys"])
    except (jwt.PyJWTError, ValueError, TypeError, KeyError, AttributeError) as error:
        raise InvalidProofError("the keys are not what `lethe status --receipt-keys` prints") from error
    try:
        header = jwt.get_unverified_header(proof := proof.strip())
    except (jwt.PyJWTError, AttributeError):
        header = {}
    if header.get("typ") != "lethe-receipt":
        raise InvalidProofError("this is not a proof; give the field proof of an erase or of its receipt")
    try:
        said: Json = jwt.decode(proof, keys[header["kid"]], algorithms=["EdDSA"])
        signature = proof.rpartition(".")[2].encode()
        if jwt.utils.base64url_encode(jwt.utils.base64url_decode(signature)) != signature:
            raise jwt.InvalidSignatureError("base64 has several texts for the same bytes, and this is another")
    except KeyError:
        raise InvalidProofError("the proof's key is not among these; list the cluster's keys again") from None
    except jwt.PyJWTError as error:
        raise InvalidProofError("the signature does not hold, so the proof was altered or forged") from error
    return said
