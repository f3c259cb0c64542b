// Converts the messages of fleet.proto to and from bytes.
#pragma once

#include "base/wire/protobuf_bytes.hpp"
#include "fleet/channel/fleet.pb.h"

namespace crossflow::fleet {

/// As parse_protobuf(), but fails with InvalidArgument, because the API also receives fleet documents.
template <typename MessageType>
Result<MessageType> decode_message(ByteView bytes) {
  return parse_protobuf<MessageType>(bytes).map_error(
      [](const Error& error) { return Error{ErrorCode::InvalidArgument, error.message}; });
}

}  // namespace crossflow::fleet
