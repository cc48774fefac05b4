// What the extension of an output's name promises to whoever reads it.
#pragma once

// The name of that format, such as "jpeg" for "JPG" and "opus" for "ogg", or else the extension itself if it is any
// other format's. It is NULL if the name promises nothing, as "cat.small" and "cat.v2" do.
const char *promised_format(const char *extension);
