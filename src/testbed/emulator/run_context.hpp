// What the parts of the launcher share.
#pragma once

#include "testbed/emulator/deployment.hpp"
#include "testbed/emulator/launcher_loop.hpp"
#include "testbed/run_record/run_recorder.hpp"

namespace crossflow {

struct RunContext {
  const EmulationOptions& options;
  const Scenario& scenario;
  const Deployment& deployment;
  LauncherLoop& loop;
  RunRecorder& recorder;

  /// A released file that is not the scenario's may be the only copy of a user's data.
  [[nodiscard]] bool is_release_removable(const FileKey& key) const {
    return !options.keeps_files && scenario.find_row(key.tenant, key.file_id);
  }
};

}  // namespace crossflow
