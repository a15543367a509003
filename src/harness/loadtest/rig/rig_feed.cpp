#include "harness/loadtest/rig/rig_feed.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fmt/format.h>

#include "core/rig_image.h"

namespace voxcast {
namespace {

// The file is sparse: the header and frame table, then one slot for each image, which starts with
// the image's size. Only the pages that were written take memory.
constexpr off_t header_region_size = 1 << 30;
constexpr off_t image_slot_size = 32 << 20;
using ImageSize = std::uint64_t;
static_assert(sizeof(ImageSize) + max_serialized_rig_image_size <= image_slot_size);

off_t get_slot_offset(int image_index) {
  return header_region_size + image_index * image_slot_size;
}

}  // namespace

Result<std::unique_ptr<RigFeed>> RigFeed::create(const RigFeedSettings& settings) {
  constexpr std::int64_t max_frame_count =
      (header_region_size - sizeof(Header)) / sizeof(RigFeedFrame);
  if (settings.frame_count > max_frame_count) {
    return make_error(ErrorCode::LimitExceeded, fmt::format("frame_count {} exceeds {}",
                                                            settings.frame_count, max_frame_count));
  }
  auto feed = std::make_unique<RigFeed>();
  feed->file_ = FileDescriptor(::memfd_create("voxcast-rig-feed", MFD_CLOEXEC));
  if (!feed->file_.is_open() || ::ftruncate(feed->file_.get(), header_region_size) != 0) {
    return make_errno_error("create a rig feed");
  }
  VOXCAST_RETURN_IF_ERROR(feed->map_header());
  new (feed->header_) Header{.settings = settings};
  return feed;
}

Result<std::unique_ptr<RigFeed>> RigFeed::open(const std::string& path) {
  auto feed = std::make_unique<RigFeed>();
  feed->file_ = FileDescriptor(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!feed->file_.is_open()) return make_errno_error("open rig feed " + path);
  if (::lseek(feed->file_.get(), 0, SEEK_END) < header_region_size) {
    return make_error(ErrorCode::InvalidInput, path + " is not a rig feed");
  }
  VOXCAST_RETURN_IF_ERROR(feed->map_header());
  return feed;
}

RigFeed::~RigFeed() {
  if (header_) ::munmap(header_, header_region_size);
}

Status RigFeed::map_header() {
  void* address =
      ::mmap(nullptr, header_region_size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  if (address == MAP_FAILED) return make_errno_error("map a rig feed");
  header_ = static_cast<Header*>(address);
  return {};
}

std::string RigFeed::get_path() const {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), file_.get());
}

std::span<RigFeedFrame> RigFeed::get_frames() const {
  return {reinterpret_cast<RigFeedFrame*>(header_ + 1),
          static_cast<std::size_t>(get_settings().frame_count)};
}

Status RigFeed::write_image(int image_index, ByteSpan image) {
  if (image.size() > max_serialized_rig_image_size) {
    return make_error(ErrorCode::LimitExceeded,
                      fmt::format("a rig image of {} bytes exceeds {} bytes", image.size(),
                                  max_serialized_rig_image_size));
  }
  const off_t offset = get_slot_offset(image_index);
  const ImageSize size = image.size();
  if (::pwrite(file_.get(), image.data(), size, offset + sizeof(size)) != std::ssize(image) ||
      ::pwrite(file_.get(), &size, sizeof(size), offset) != sizeof(size)) {
    return make_errno_error("store a rig image");
  }
  return {};
}

void RigFeed::remove_image(int image_index) {
  ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, get_slot_offset(image_index),
              image_slot_size);
}

bool RigFeed::read_image(int image_index, Bytes& image) const {
  const off_t offset = get_slot_offset(image_index);
  ImageSize size = 0;
  if (::pread(file_.get(), &size, sizeof(size), offset) != sizeof(size) || size == 0) return false;
  image.resize(size);
  return ::pread(file_.get(), image.data(), size, offset + sizeof(size)) == std::ssize(image);
}

}  // namespace voxcast
