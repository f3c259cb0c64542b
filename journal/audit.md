# The audit of a whole deployment

`tests/system/audit_deployment.py` records what clients send and receive while all parts of a deployment fail, and compares the record with [the promises](promises.md).
