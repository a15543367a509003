#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <utility>

namespace voxcast {

// A map that evicts its least recently used entries to keep the sum of their sizes within capacity.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(std::size_t capacity) : capacity_(capacity) {}

  // Returns null if key is absent. The result is valid until the next insertion.
  const Value* find_value(const Key& key) {
    const auto match = positions_.find(key);
    if (match == positions_.end()) return nullptr;
    entries_.splice(entries_.end(), entries_, match->second);
    return &match->second->value;
  }

  // Returns false, without a change, if key is present or size exceeds the capacity.
  bool insert_value(const Key& key, Value value, std::size_t size) {
    if (size > capacity_ || positions_.contains(key)) return false;
    for (size_ += size; size_ > capacity_;) erase_entry(entries_.begin());
    positions_[key] = entries_.insert(entries_.end(), {key, std::move(value), size});
    return true;
  }

  void erase_keys_if(const auto& predicate) {
    for (auto entry = entries_.begin(); entry != entries_.end();)
      entry = predicate(entry->key) ? erase_entry(entry) : std::next(entry);
  }

  std::size_t get_size() const { return size_; }

 private:
  struct Entry {
    Key key;
    Value value;
    std::size_t size = 0;
  };
  using Position = typename std::list<Entry>::iterator;

  Position erase_entry(Position entry) {
    size_ -= entry->size;
    positions_.erase(entry->key);
    return entries_.erase(entry);
  }

  std::size_t capacity_;
  std::size_t size_ = 0;
  std::list<Entry> entries_;  // The least recently used is first.
  std::map<Key, Position> positions_;
};

}  // namespace voxcast
