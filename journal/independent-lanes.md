# Lanes that run between the node's steps
