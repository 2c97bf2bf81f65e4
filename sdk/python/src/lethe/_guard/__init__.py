"""What a piece of work has read, which goes with its puts. LangGraph's runs and the handles of users share it."""
