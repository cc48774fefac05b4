// Integers as file formats store them.
#pragma once

#include <stdint.h>

static inline uint32_t little16(const uint8_t *at) { return at[0] | at[1] << 8; }
static inline uint32_t little32(const uint8_t *at) { return little16(at) | little16(at + 2) << 16; }
static inline uint32_t big16(const uint8_t *at) { return at[0] << 8 | at[1]; }
static inline uint32_t big32(const uint8_t *at) { return big16(at) << 16 | big16(at + 2); }

// The product of two levels, of which 255 means 1.
static inline uint8_t scaled_level(unsigned level, unsigned by) { return (level * by + 127) / 255; }

static inline uint8_t clamp_to_byte(int value) { return value < 0 ? 0 : value > 255 ? 255 : value; }
