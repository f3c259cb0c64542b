# Choosing and leaving a store
