# Concurrent listings exhaust the memory

**Found by** the tester of the guards, a model. One user requested 200 pages of 1,000 transfers, and the satellite aborted.

**Cause.** Memory was checked only when a connection was accepted.

**Fix.** A user has at most four listings, long event pages or content reads between their construction and their last written byte. A further one waits for 10 s, then gets 503.
The limit is for each user, because a shared one would let a slow reader block the operator.

**Cost.** A client that leaves four such responses unread delays its own user's listings.

**Test.** `test_user_has_a_limit_of_unread_listings` in `tests/system/test_api_limits.py`.
