# A spreadsheet's error value counted as a comment

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** `plan publish` omitted a contact.
- **Cause:** the reader knew only seven English values.
- **Fix:** it tests the form of the cell, and lists some irregular values.
- **Cost:** a comment such as `#TODO!` needs a space after the `#`.
- **Test:** `test_error_value_in_the_first_column_is_refused`.
