"""The audit of a whole deployment, in which all kinds of faults overlap. audit_deployment.py runs it."""
