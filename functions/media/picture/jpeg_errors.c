#include "picture/jpeg_errors.h"

#include <driftwood.h>
#include <jerror.h>
#include <stdbool.h>

// Encoders write about ten scans. Each costs a pass over the picture, however few bytes it has.
enum { MAX_SCANS = 64 };

static void on_error(j_common_ptr codec) {
  const char *subject = ((jpeg_errors *)codec->err)->subject;
  if (codec->err->msg_code == JERR_OUT_OF_MEMORY)
    dw_fail("memory_limit", "%s needs too much memory at this size", subject);
  char cause[JMSG_LENGTH_MAX];
  codec->err->format_message(codec, cause);
  dw_fail("bad_media", "%s is a corrupt or unsupported JPEG: %s", subject, cause);
}

void jpeg_require_few_scans(j_decompress_ptr jpeg) {
  if (jpeg->input_scan_number <= MAX_SCANS) return;
  dw_fail("bad_media", "%s is an unsupported JPEG: it has over %d scans", ((jpeg_errors *)jpeg->err)->subject,
          MAX_SCANS);
}

static bool is_harmless(j_common_ptr codec) {
  const struct jpeg_error_mgr *warning = codec->err;
  bool is_among_headers = codec->is_decompressor && ((j_decompress_ptr)codec)->input_scan_number == 0;
  switch (warning->msg_code) {
    case JWRN_ADOBE_XFORM:
    case JWRN_BOGUS_ICC:
    case JWRN_JFIF_MAJOR:
    case JWRN_NOT_SEQUENTIAL: return true;
    case JWRN_EXTRANEOUS_DATA:
      return is_among_headers || (!((j_decompress_ptr)codec)->arith_code && warning->msg_parm.i[0] <= MAX_STRAY_BYTES);
    default: return false;
  }
}

// libjpeg merely warns of damaged data, and paints it grey. That would be a wrong answer.
static void on_message(j_common_ptr codec, int level) {
  if (level < 0 && !is_harmless(codec)) on_error(codec);
  codec->err->num_warnings += level < 0;
}

struct jpeg_error_mgr *jpeg_errors_init(jpeg_errors *self, const char *subject) {
  jpeg_std_error(&self->manager);
  self->manager.error_exit = on_error;
  self->manager.emit_message = on_message;
  self->subject = subject;
  return &self->manager;
}
