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
};

}  // namespace crossflow
