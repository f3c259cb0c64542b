# Bug 1388: the data that a failed downlink returned starved the other satellites

**Found.** By the fixer of the mesh, a model, who traced fleet 90021. A tenant had no grant for 9 s, and got 0.70.

**Cause.** A downlink sends into a fade for up to 8 s. That data returned to the relay queue, which rounds drain before any grant.

**Fix.** If that queue needs over a second, the satellite's own rows go back to their streams, and are their tenants' demand again. The fleet gets 0.87 to 0.89.
This replaces the exception for own data of [bug 512](bug-512-stranded-data-and-ground-loop.md).

**Cost.** The rows are read from the spool again, and count as repair symbols.

**Test.** `DataThatAFailedDownlinkReturnsStarvesNoTenant`, `ReturnedRowsAreSentAgainWithoutATimeout` and `SourceRegainsTheEightSecondsOfDataThatAFailedDownlinkReturns`.
The last replaces a test which required that rounds drain that data.
