#pragma once

#include <memory>
#include <mutex>
#include <vector>

namespace voxcast::codec {

// Reuses objects that hold working memory. Thread-safe.
template <typename Object>
class ObjectPool {
 public:
  // Returns the object released last, which is the most likely to be in the cache, or constructs
  // one from arguments. The result must not outlive the pool.
  std::shared_ptr<Object> acquire_object(const auto&... arguments) {
    const std::scoped_lock lock(mutex_);
    if (idle_objects_.empty()) idle_objects_.push_back(std::make_unique<Object>(arguments...));
    Object* object = idle_objects_.back().release();
    idle_objects_.pop_back();
    return {object, [this](Object* released_object) { release_object(released_object); }};
  }

 private:
  void release_object(Object* object) {
    const std::scoped_lock lock(mutex_);
    idle_objects_.emplace_back(object);
  }

  std::mutex mutex_;
  std::vector<std::unique_ptr<Object>> idle_objects_;
};

}  // namespace voxcast::codec
