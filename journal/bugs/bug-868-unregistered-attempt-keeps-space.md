# A crash left an allocation that blocked its own file

**Found by.** The tester of the store's fixes, a model.

**Symptom.** After a kill between allocation and registration, a file above half the free space no longer fitted.

**Cause.** The attempt kept all its blocks (bug 401) for its lease, and no registration led to it.

**Fix.** A file without a registration that finds no space removes its attempts that have no content, through their decision records.

**Tests.** `StagedContentTest.AttemptWithoutARegistrationDoesNotKeepTheSpaceOfItsFile`.
