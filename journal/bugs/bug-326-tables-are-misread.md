# Bug 326: plans and scenarios were misread

**Found by** the tester of the tools, a model.

| Input | Cause | Fix |
| --- | --- | --- |
| A row that is commented out was published or refused | A comment had to be one cell | A line that starts with `#` is skipped before its quotes are parsed |
| An overlap dropped a contact | One planned time disabled the check for the file | Planned times may overlap only if the two rows' actual times do not |
| `1,500` was 1.5 | The separator implied the decimal mark | Only a comma separator does. Otherwise another number must show the mark |
| 0.5 under `Loss (%)` was 50% | The header's `%` was dropped | It applies to cells without their own |
| TLEs with no-break spaces or quotes vanished | Every other line counted as a name | Lines are normalized, and one with more digits than a name can have is refused |

Skipping every line with a `#` would drop data silently. So `#N/A` is no comment, `#12` in an ignored first column is refused as
ambiguous, and the writer quotes a cell that starts with `#`.

**Cost.** Some ambiguous files are now refused.

**Tests.** `csv_test.cpp`, `ContactPlanTest.InvalidLinksAreNotPublished` and `test_reformatted_element_set_is_read_or_refused`.
