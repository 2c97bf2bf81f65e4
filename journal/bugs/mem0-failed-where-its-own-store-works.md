# mem0 failed where its own store works

**Seen.** A tester of the adapters found that every search failed on a gateway with `--embed-url` and another model. An `add` failed for a message of over 1 MiB, and for a `datetime` in its metadata.

**Cause.** The gateway embedded the search by keywords. The message was saved whole, and the metadata as it was.

**Fix.** A search may say `"embed": false`, as a put may. If an earlier gateway refuses that field, the adapter asks without it. A message is cut at 100,000 characters, of which mem0 shows the model 300. The metadata is written by Pydantic.

**Cost.** One more request for each search through an earlier gateway.

**Test.** `test_the_search_by_keywords_goes_by_text_alone`, `TestTheGatewayEmbedsText` and `test_an_add_takes_a_long_message_and_a_time`.
