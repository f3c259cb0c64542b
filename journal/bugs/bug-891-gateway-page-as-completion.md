# A gateway's page counted as a completed upload

- **Found by:** the tester of the fixes of the tools, a model.
- **Symptom:** `deliver --remove-after` deleted a file that the bucket never got.
- **Cause:** any XML with status 200 and no error was a success.
- **Fix:** the S3 client requires each operation's result: an ETag, status 204 or its XML element. This also covers parts, lists and DeleteObjects.
- **Cost:** none measured.
- **Test:** `test_page_instead_of_a_completion_loses_no_file`.
