# A refused erase told a key without the read role where a memory is

**How it showed.** After an owner's rename and `chat/facts` to `facts`, a key with only the `erase` role erased `chat` by the retired name. Its `conflict` said
that some memories "are now in" `facts/diagnosis`. That last label came from a stored memory, which the key may not read.

**Cause.** A proof names the record that refutes it, so that the caller knows which name to use. It did not know who asked.

**Fix.** For such a key the proof is `Blind`, and gives the refusal that asks for a list. These refusals are never logged, so nothing stored changes.

**Cost.** That caller needs another key to find the name.

**Test.** `TestARefusedEraseNamesARecordOnlyToAKeyThatMayRead`.
