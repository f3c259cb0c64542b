// Lets a driver measure the CPU time of the control plane, which reads no clock itself.
#pragma once

namespace crossflow {

/// The calls alternate, on the node's thread, around each message and each due poll of the control plane.
class ControlTimer {
 public:
  virtual ~ControlTimer() = default;
  virtual void start_interval() = 0;
  virtual void stop_interval() = 0;
};

}  // namespace crossflow
