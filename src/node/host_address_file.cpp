#include "node/host_address_file.h"

#include <algorithm>

#include "control/json_types.h"
#include "node/cache_files.h"

namespace voxcast {
namespace {

using IpsByHost = std::map<std::string, std::vector<std::string>>;

// Name servers rotate the addresses of a host.
bool have_same_addresses(const HostAddresses& left, const HostAddresses& right) {
  return std::ranges::equal(left, right, [](const auto& left_entry, const auto& right_entry) {
    return left_entry.first == right_entry.first &&
           std::ranges::is_permutation(left_entry.second, right_entry.second);
  });
}

}  // namespace

HostAddressFile::HostAddressFile(const std::filesystem::path& data_directory, Resolver& resolver)
    : path_(data_directory / "host_addresses.json"), resolver_(resolver) {
  const auto file = load_cache_file(path_, parse_json_value<IpsByHost>);
  if (!file) return;
  for (const auto& [host, ips] : file->first) {
    for (const std::string& ip : ips) {
      if (const std::optional<SocketAddress> address = to_socket_address(Address{ip, 0}))
        saved_addresses_[host].push_back(*address);
    }
  }
  resolver_.restore_addresses(saved_addresses_);
}

void HostAddressFile::save_if_changed(StateFileWriter& writer) {
  HostAddresses addresses = resolver_.get_addresses();
  if (have_same_addresses(addresses, saved_addresses_)) return;
  IpsByHost ips;
  for (const auto& [host, host_addresses] : addresses) {
    for (const SocketAddress& address : host_addresses)
      ips[host].push_back(to_address(address).host);
  }
  writer.save_file(path_, dump_json(ips));
  saved_addresses_ = std::move(addresses);
}

}  // namespace voxcast
