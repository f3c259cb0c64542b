# A delete marker hid a delivered object from the lists of MinIO

- **Found by:** the tester of the clients, a model.
- **Symptom:** in a versioned bucket, `orbit-7/scene.tif` was in no list after the tenant had deleted `orbit-7`, and `--remove-after` removed the store's file.
- **Cause:** the 404 of an ancestor counted as a free name, although a delete marker hides the keys below it as an object does.
- **Fix:** an ancestor whose 404 has `x-amz-delete-marker` occupies the path.
- **Cost:** such a file gets a fallback name on every server.
- **Test:** `test_delete_marker_hides_no_object`.
