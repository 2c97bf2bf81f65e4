# A run that began right after a restore was refused

**Found by** a developer, whose test waited it out.

**How it showed.** For about half a second after `lethe restore` had returned, new runs got `StaleEpochError` if their owner had ever had an erase.

**Cause.** A read dated restored erases by their stamps, less 1.2 s for the clocks' error. So they seemed to be later than the run's start.

**Fix.** Each replica notes by its elapsed clock when it learned of the restore. Every erase of the lost cluster came before that.

**Tests.** `TestRestoredErasesLieBeforeWorkThatBeginsAfterTheRestore` and `test_only_a_run_from_before_an_erase_is_refused_right_after_a_restore`.
