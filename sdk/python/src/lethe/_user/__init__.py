"""The guarded handle of one user, and their threads."""
