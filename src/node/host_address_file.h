#pragma once

#include "runtime/state_file_writer.h"
#include "transport/resolver.h"

namespace voxcast {

// Keeps a Resolver's addresses in a node's data directory, for a restart during a DNS outage.
class HostAddressFile {
 public:
  // Restores the addresses of the file to resolver.
  HostAddressFile(const std::filesystem::path& data_directory, Resolver& resolver);

  void save_if_changed(StateFileWriter& writer);

 private:
  std::filesystem::path path_;
  Resolver& resolver_;
  HostAddresses saved_addresses_;
};

}  // namespace voxcast
