# An export went on with another owner's memories

**Who found it.** A tester of the fix that tells memories apart by their owner's id.

**How it showed.** An export's reader was slow. Its owner was erased, and a re-key gave the name to another. The file had 128 lines of the first and 4,800 of the second, and the command exited 0.

**Cause.** The export compared the owner's id when it renewed a line, and never between pages. A caller of the older version sees no new layout.

**Fix.** It fails if two pages of one name have different ids. That costs no request.

**Test.** `TestAnExportDoesNotGoOnWithAnotherOwner`.
