"""A black-box check of the promises, which shares no logic with the testbed's checker (journal/promise-check.md)."""
