crossflow_add_module(scenario crossflow_text crossflow_crypto crossflow_transfer_source)
set_source_files_properties(generated_content.cpp PROPERTIES COMPILE_OPTIONS -O3) # For loop vectorization.
