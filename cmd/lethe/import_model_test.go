package main

import "testing"

func TestAnImportDoesNotSkipAChangedModelInSilence(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, `echo '{"owner":"ana","key":"k","value":1,"ttl_seconds":3600,"embedding":[1,0],"embedding_model":"small"}' | lethe import -`)
	term.expect(0, "lethe export | lethe import -", "there already")
	term.expect(1, "lethe export | sed s/small/large/ | lethe import -", "line 1: conflict", "embedding_model")
}
