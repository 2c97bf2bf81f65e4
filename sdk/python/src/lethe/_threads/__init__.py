"""Conversations as lists of messages. docs/threads.md has their layout, which TypeScript shares."""
