#include "io/extensions.h"

#include <stdbool.h>
#include <string.h>
#include <strings.h>

// Each word is followed by a space.
static const char FORMATS[] =
    // Pictures.
    "3fr ai apng arw avci avif avifs bmp cr2 cr3 crw cur dds dib dng dpx emf eps erf exr fits gif hdr heic heics heif "
    "heifs hif icns ico j2c j2k jls jng jp2 jpc jpf jpm jpx jxl jxr ktx ktx2 mng mpo nef nrw orf pam pbm pcx pef pfm pgm "
    "pict png pnm ppm psb psd qoi raf ras rw2 sgi srw svg svgz tga tif tiff wbmp wdp webp wmf xbm xcf xpm xwd "
    // Sound.
    "3ga aa aac aax ac3 ac4 adts aif aifc aiff alac alaw amr ape au awb caf dff dsf dts eac3 ec3 f4a flac g722 gsm latm "
    "loas m2a m4a m4b m4p m4r mid midi mka mlp mp1 mp2 mpa mpc pcm ra raw rf64 snd sox spx tak thd tta ulaw voc vorbis "
    "w64 wav wave weba wma wv "
    // Clips and their segments.
    "264 265 3g2 3gp 3gpp asf av1 avi cmfa cmfv divx dv f4v flv fmp4 gifv h261 h263 h264 h265 hevc isma ismv ivf m1v m2t "
    "m2ts m2v m4s m4v mjpeg mjpg mkv mov mp4 mpe mpeg mpg mts mxf nut obu ogm ogv qt rm rmvb swf ts vob webm wmv wtv y4m "
    "yuv "
    // Playlists and subtitles.
    "ass asx cue f4m ism m3u m3u8 mpd pls srt ssa ttml vtt xspf "
    // Documents and archives.
    "7z bz2 css csv doc docx epub gz htm html js json md odt pdf ppt pptx ps rar rtf tar tgz tsv txt wasm xhtml xls xlsx "
    "xml xz yaml yml zip zst ";

static bool is_among(const char *extension, const char *list) {
  size_t length = strlen(extension);
  for (const char *word = list, *end; (end = strchr(word, ' ')) != NULL; word = end + 1) {
    if ((size_t)(end - word) == length && strncasecmp(word, extension, length) == 0) return true;
  }
  return false;
}

const char *promised_format(const char *extension) {
  if (is_among(extension, "jpg jpeg jpe jfif jif pjpeg ")) return "jpeg";
  if (is_among(extension, "opus ogg oga ")) return "opus";
  if (is_among(extension, "mp3 ")) return "mp3";
  return is_among(extension, FORMATS) ? extension : NULL;
}
