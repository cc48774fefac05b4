// Reads the coefficients of one transform block, and scales them (sections 7.3.8.11, 8.6.3 and 9.3.4.2).
#pragma once

#include "hevc/headers.h"

typedef enum { DIAGONAL_SCAN, HORIZONTAL_SCAN, VERTICAL_SCAN, SCANS } hevc_scan;

void hevc_residual_make_tables(void);
void hevc_residual_start(const hevc_headers *headers);
void hevc_residual_clear(void);

// A scaling list is named by its plane, plus this for an inter block.
enum { HEVC_INTER_LISTS = 4 };

// These fill `hevc_coefficients`, and return a bit for each of its groups that they wrote. They return 0 if a level is
// larger than the standard allows. `qp` counts from the lowest that the depth allows.
uint64_t hevc_read_residual_4x4(int list, hevc_scan scan, int qp);
uint64_t hevc_read_residual(int log, int list, hevc_scan scan, int qp);
