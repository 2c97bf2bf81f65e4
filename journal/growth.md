# Work that grew faster than its job
