// A fixture with one empty temporary file.
#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/core/posix.hpp"

namespace crossflow {

class TemporaryFileTest : public testing::Test {
 protected:
  TemporaryFileTest() { const FileDescriptor descriptor(mkstemp(path.data())); }
  ~TemporaryFileTest() override { std::filesystem::remove(path); }
  void append_text(std::string_view text) const { std::ofstream(path, std::ios::app) << text; }

  std::string path = testing::TempDir() + "crossflow-XXXXXX";
};

}  // namespace crossflow
