# One key in many spellings took all of a gateway's places

**How it showed.** A caller kept 4,400 searches under way, with its key's digits in another mix of cases in each. Other tenants got `overloaded`.

**Cause.** Places were counted by the key's text.

**Fix.** They are counted by the parsed key's id. Taking one spelling only would have refused keys that work today.

**Cost.** The key is parsed once more for each request.

**Test.** `TestAKeyHasOneShareOfThePlacesHoweverItIsSpelled` in `internal/edge/gateway`.
