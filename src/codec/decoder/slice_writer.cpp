#include "codec/decoder/slice_writer.h"

#include "codec/decoder/version_decoder.h"

namespace voxcast::codec {
namespace {

class SpinLockGuard {
 public:
  explicit SpinLockGuard(std::atomic_flag& is_locked) : is_locked_(is_locked) {
    while (is_locked_.test_and_set(std::memory_order_acquire)) {
    }
  }
  ~SpinLockGuard() { is_locked_.clear(std::memory_order_release); }
  SpinLockGuard(const SpinLockGuard&) = delete;
  SpinLockGuard& operator=(const SpinLockGuard&) = delete;

 private:
  std::atomic_flag& is_locked_;
};

}  // namespace

void SliceWriter::start_frame(const UpsamplingPlan& plan, std::size_t point_budget,
                              std::span<Point> output) {
  plan_ = &plan;
  point_budget_ = point_budget;
  output_ = output;
  allocated_slice_count_ = 0;
  allocated_point_count_ = 0;
  status_ = {};
  std::size_t stored_size = 0;
  for (const NodeTree& tree : trees_) {
    for (int level = 0; level <= max_level; ++level)
      stored_size += tree[level].positions.count_bytes() + tree[level].colors.count_bytes();
  }
  // The trees are reused by different slices, so each would grow to the largest slice of any frame.
  // A stored slice needs 27 bytes a point, but most slices are written without being stored.
  constexpr std::size_t max_bytes_per_point = 8, min_released_size = 4 << 20;
  if (stored_size > std::max(max_bytes_per_point * point_budget, min_released_size)) trees_.clear();
  slices_.assign(plan.get_slice_count(), {});
  free_trees_.clear();
  for (NodeTree& tree : trees_) free_trees_.push_back(&tree);
  allocate_known_slices();
}

std::size_t SliceWriter::get_max_point_count(int slice_index) {
  const SpinLockGuard lock(is_locked_);
  return compute_max_point_count(slice_index);
}

void SliceWriter::write_slice(int slice_index, NodeTree& tree, LevelRange levels,
                              const VoxelGrid& grid, const Executor& executor) {
  int end_index = slice_index + 1;  // Of the slices that this call allocates.
  {
    const SpinLockGuard lock(is_locked_);
    Slice& slice = slices_[slice_index];
    slice.levels = levels;
    slice.grid = &grid;
    if (slice_index > allocated_slice_count_) {
      if (free_trees_.empty()) free_trees_.push_back(&trees_.emplace_back());
      NodeTree& stored_tree = *(slice.stored_tree = free_trees_.back());
      free_trees_.pop_back();
      for (int level = levels.bottom; level <= levels.top; ++level) {
        stored_tree[level].node_count = tree[level].node_count;
        std::swap(stored_tree[level].positions, tree[level].positions);
        std::swap(stored_tree[level].colors, tree[level].colors);
      }
      return;
    }
    if (slice_index == allocated_slice_count_) {
      if (!allocate_slice(tree)) return;
      allocate_known_slices();
      end_index = allocated_slice_count_;
    }
  }
  for (int index = slice_index; index < end_index; ++index) {
    const Slice& slice = slices_[index];
    if (index > slice_index && !slice.stored_tree) continue;  // Its own thread writes it.
    const int level = slice.levels.bottom;
    write_points((slice.stored_tree ? *slice.stored_tree : tree)[level], {*slice.grid, level},
                 output_.data() + slice.output_offset, executor);
    if (!slice.stored_tree) continue;
    const SpinLockGuard lock(is_locked_);
    free_trees_.push_back(slice.stored_tree);
  }
}

Result<std::size_t> SliceWriter::finish_frame() const {
  VOXCAST_RETURN_IF_ERROR(status_);
  return allocated_point_count_;
}

std::size_t SliceWriter::compute_max_point_count(int slice_index) const {
  const std::size_t other_count = allocated_point_count_ + plan_->count_later_points(slice_index);
  return point_budget_ - std::min(point_budget_, other_count);
}

bool SliceWriter::allocate_slice(const NodeTree& tree) {
  LevelRange& levels = slices_[allocated_slice_count_].levels;
  const std::size_t max_count = compute_max_point_count(allocated_slice_count_);
  int level = levels.top;
  while (level > levels.bottom && tree[level - 1].node_count <= max_count) --level;
  levels.bottom = level;
  return allocate_points(tree[level].node_count);
}

bool SliceWriter::allocate_points(std::size_t point_count) {
  status_ = check_output_capacity(point_count, output_.subspan(allocated_point_count_));
  if (!status_) return false;
  slices_[allocated_slice_count_++].output_offset = allocated_point_count_;
  allocated_point_count_ += point_count;
  return true;
}

void SliceWriter::allocate_known_slices() {
  for (int index = allocated_slice_count_; index < plan_->get_slice_count(); ++index) {
    if (slices_[index].stored_tree) {
      if (!allocate_slice(*slices_[index].stored_tree)) break;
      continue;
    }
    const std::optional<std::uint32_t> point_count = plan_->get_exact_point_count(index);
    if (!point_count || !allocate_points(*point_count)) break;
  }
}

}  // namespace voxcast::codec
