crossflow_add_module(file_system crossflow_crypto Threads::Threads)
