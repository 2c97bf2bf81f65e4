"""Measures recall@10 of search by text, by embedding and fused, through a gateway.

MEMORIES is JSON Lines of put bodies. Each line of QUESTIONS has an `owner`, a
`question` and its `evidence`: the keys of the memories that answer it. Use a
cluster of your own, since the memories are saved in it.

Without --model this needs only Python. With it, also onnxruntime, tokenizers<1
and huggingface_hub.
"""

import argparse
import json
import statistics
import urllib.error
import urllib.request
from collections import defaultdict


def post(endpoint, path, body):
    try:
        with urllib.request.urlopen(endpoint + path, json.dumps(body).encode()) as reply:
            return json.load(reply)
    except urllib.error.HTTPError as refusal:
        raise SystemExit(f"{path}: {refusal.read().decode()}") from None


def read_lines(path):
    with open(path, encoding="utf-8") as lines:
        return [json.loads(line) for line in lines if line.strip()]


def strings(value):
    if isinstance(value, str):
        yield value
    elif isinstance(value, (dict, list)):
        for member in value.values() if isinstance(value, dict) else value:
            yield from strings(member)


def load_model(name):
    """Returns a function from a text to the mean of its tokens' embeddings."""
    import onnxruntime
    from huggingface_hub import hf_hub_download
    from tokenizers import Tokenizer

    tokenizer = Tokenizer.from_file(hf_hub_download(name, "tokenizer.json"))
    tokenizer.no_padding()
    tokenizer.enable_truncation(256)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 2
    session = onnxruntime.InferenceSession(hf_hub_download(name, "onnx/model.onnx"), options)

    def embed(text):
        tokens = tokenizer.encode(text)
        inputs = {"input_ids": [tokens.ids], "attention_mask": [tokens.attention_mask], "token_type_ids": [tokens.type_ids]}
        return session.run(None, inputs)[0][0].mean(axis=0).tolist()

    return embed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("memories")
    parser.add_argument("questions")
    parser.add_argument("--endpoint", required=True, help="the gateway's URL")
    parser.add_argument("--namespace", nargs="*", default=["turns"], help="the labels to search under (default: turns)")
    parser.add_argument("--model", help="an ONNX model on Hugging Face, such as Xenova/all-MiniLM-L6-v2")
    args = parser.parse_args()
    embed = load_model(args.model) if args.model else None

    for memory in read_lines(args.memories):
        if embed:
            memory["embedding"] = embed(" ".join(strings(memory["value"])))
        post(args.endpoint, "/v1/memories/put", memory)

    recalls = defaultdict(lambda: defaultdict(list))  # by owner, then by way of searching
    for question in read_lines(args.questions):
        ways = {"text": {"query": question["question"]}}
        if embed:
            ways["embedding"] = {"embedding": embed(question["question"])}
            ways["fused"] = ways["text"] | ways["embedding"]
        evidence = set(question["evidence"])
        for way, search in ways.items():
            scope = {"owner": question["owner"], "namespace": args.namespace, "limit": 10}
            found = {hit["key"] for hit in post(args.endpoint, "/v1/memories/search", scope | search)["memories"]}
            for row in (question["owner"], None):
                recalls[row][way].append(len(found & evidence) / len(evidence))

    for owner in sorted(recalls, key=lambda owner: (owner is None, owner)):
        means = "  ".join(f"{way} {statistics.mean(each):.3f}" for way, each in recalls[owner].items())
        print(f"{owner or 'all':<12}{len(recalls[owner]['text']):>6} questions  {means}")


if __name__ == "__main__":
    main()
