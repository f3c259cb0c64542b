# The launcher embeds this library, and preloads it into the nodes that a scenario slows down.
add_library(crossflow_slow_io MODULE slow_io.cpp)
target_include_directories(crossflow_slow_io PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(crossflow_slow_io PRIVATE ${CMAKE_DL_LIBS})
target_link_options(crossflow_slow_io PRIVATE -s)
