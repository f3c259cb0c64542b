// Converts the messages of fleet.proto to and from bytes. Internal to this module.
#pragma once

#include "base/bytes.hpp"
#include "fleet/fleet.pb.h"

namespace crossflow::fleet {

inline Bytes encode_message(const google::protobuf::MessageLite& message) {
  Bytes bytes(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(bytes.data());
  return bytes;
}

template <typename MessageType>
Result<MessageType> decode_message(ByteView bytes) {
  MessageType message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::InvalidArgument, "malformed {} of {} bytes", message.GetTypeName(), bytes.size());
  }
  return message;
}

}  // namespace crossflow::fleet
