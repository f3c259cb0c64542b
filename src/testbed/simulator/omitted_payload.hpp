// The source's side of `simulate --no-payload`.
#pragma once

#include "transfer/source/payload_handler.hpp"
#include "wire/symbol.hpp"

namespace crossflow {

/// If `format` has no payload, returns a handler that needs each file's size, and reads, stores and hashes no contents.
const PayloadHandler& select_payload_handler(const SymbolFormat& format);

}  // namespace crossflow
