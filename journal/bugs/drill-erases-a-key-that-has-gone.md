# The upgrade drill took a documented refusal for a failure

**How it showed.** The drill from version 2 ended once, at seed 365491, with all promises held. An erase of `r1/turns` `k0` got `conflict`.

**Cause, from the history.** Version 2 had given that namespace out twice. An erase of a key there is in doubt while the key has no record, and the fleet may erase the drill's record first. The checker excused it; the script did not.

**Fix.** The script then reads the key for the checker, saves the record again, and that erase must succeed. No run has reached this step yet.
