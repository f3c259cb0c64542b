# Slow stores: queues on the ground, and a window for large writes
