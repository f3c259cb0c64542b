cmake_minimum_required(VERSION 3.25)
project(crossflow VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

option(CROSSFLOW_BUILD_TESTS "Build the tests and benchmarks" ON)

include(cmake/Dependencies.cmake)
include(cmake/EmbedText.cmake)
include(cmake/Targets.cmake)

crossflow_add_subdirectories(src)
add_subdirectory(packaging)
if(CROSSFLOW_BUILD_TESTS)
  enable_testing()
  crossflow_add_subdirectories(tests)
  crossflow_add_subdirectories(benchmarks)
endif()
