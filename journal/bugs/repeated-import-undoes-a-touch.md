# With the source's clock ahead, a repeated import undid a touch

**Found by** a tester of the other testers' leads.

**How it showed.** With a clock 1 s ahead, a touch here cut a fresh copy to 4 s. The same file gave it its 30 days back.

**Cause.** A row's times are cut to the present, and the line's uncut time was compared with those.

**Fix.** Lines are compared with the evidence, which has the uncut times. Another line that is dated within 2 s after a touch here, and gives another deadline, gets `conflict`.

**Test.** `test_a_repeated_import_from_a_clock_ahead_undoes_no_later_touch`, `TestTheFilesThatVersion5MisjudgedComeWholeAndReviveNothing`.
