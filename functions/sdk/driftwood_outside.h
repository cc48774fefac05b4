/* Settings, requests to other services, and objects' attributes. <driftwood.h> includes it; docs/outside.md is the guide. */
#ifndef DRIFTWOOD_OUTSIDE_H
#define DRIFTWOOD_OUTSIDE_H

/* ---- The host's interface. A head, and a list of attributes, is a run of fields that each end with a NUL. ---- */

/* Copies as much of the value as fits, and returns its whole length, or DW_HOST_MISSING. */
DW_IMPORT(setting) int dw_host_setting(const char *name, size_t name_length, char *buffer, size_t capacity);
/*
 * The head has the method, the URL, and the three fields of each dw_header. `object` is a descriptor or -1. It returns the status, and
 * fills in the lengths of the reply's head and body, which dw_host_take_results then gives. That head has each header's name and value.
 * If the status is 0, the head has an error's code, and the body its message.
 */
DW_IMPORT(fetch)
int dw_host_fetch(const char *head, size_t head_length, const void *body, size_t body_length, int object,
                  bool after_commit, uint32_t lengths[2]);
/* The attributes are names and values. A name is content-type, cache-control, x-amz-meta-NAME or tag:KEY. */
DW_IMPORT(write_described)
int dw_host_write_described(const char *key, size_t key_length, const void *bytes, size_t length, int64_t condition,
                            dw_info *info, const char *attributes, size_t attributes_length);

typedef struct {
  char *bytes;
  size_t length;
} dw_fields_;

static inline void dw_add_field_(dw_fields_ *fields, const char *prefix, const char *text) {
  size_t room = strlen(prefix) + (text ? strlen(text) : 0) + 1;
  char *grown = realloc(fields->bytes, fields->length + room);
  if (!grown) dw_fail("memory_limit", "cannot allocate %zu bytes", fields->length + room);
  snprintf(grown + fields->length, room, "%s%s", prefix, text ? text : "");
  *fields = (dw_fields_){grown, fields->length + room};
}

/* ---- Settings ---- */

/* What the deployment gave with --set NAME=VALUE, or NULL. Give it back with free(). */
static inline char *dw_setting(const char *name) {
  int length = dw_host_setting(name, strlen(name), NULL, 0);
  if (length == DW_HOST_MISSING) return NULL;
  char *value = dw_alloc((size_t)length + 1);
  dw_host_setting(name, strlen(name), value, (size_t)length);
  return value;
}

/* ---- Fetching ---- */

/* Its value is `text` and then the value of `secret`. Either may be NULL. Without a name, it continues the header before it. */
typedef struct {
  const char *name, *text, *secret;
} dw_header;

typedef struct {
  const char *method; /* GET if it is NULL */
  const dw_header *headers;
  size_t header_count;
  const void *body;
  size_t body_length;
  const dw_object *object; /* in place of `body`: it is sent whole, without passing through the function */
  bool after_commit;       /* it is sent only once the function has committed, and the status is 202 */
} dw_request;

typedef struct {
  int status;    /* 0 if there was no reply. `head` is then the error's code, and `body` its message */
  char *head;    /* give it back with free(), which frees the body too */
  char *body;    /* followed by a NUL */
  size_t length; /* of the body */
} dw_reply;

/* Waits without a core for the whole reply. An origin or a secret that was not granted ends the function. */
static inline dw_reply dw_fetch(const char *url, dw_request request) {
  dw_fields_ head = {0};
  dw_add_field_(&head, "", request.method ? request.method : "GET");
  dw_add_field_(&head, "", url);
  for (size_t i = 0; i < request.header_count; i++) {
    dw_add_field_(&head, "", request.headers[i].name);
    dw_add_field_(&head, "", request.headers[i].text);
    dw_add_field_(&head, "", request.headers[i].secret);
  }
  uint32_t lengths[2];
  int status = dw_host_fetch(head.bytes, head.length, request.body, request.body_length,
                             request.object ? request.object->descriptor : -1, request.after_commit, lengths);
  free(head.bytes);
  char *reply = dw_alloc((size_t)lengths[0] + lengths[1] + 1);
  dw_host_take_results(reply);
  return (dw_reply){status, reply, reply + lengths[0], lengths[1]};
}

/* The first header of that name, in either case, or NULL. */
static inline const char *dw_reply_header(dw_reply reply, const char *name) {
  for (const char *field = reply.head; reply.status != 0 && field < reply.body;) {
    const char *value = field + strlen(field) + 1;
    if (strcasecmp(field, name) == 0) return value;
    field = value + strlen(value) + 1;
  }
  return NULL;
}

/* ---- Attributes ---- */

/* Any may be NULL. The lists have names and values in turn, and end with NULL. */
typedef struct {
  const char *content_type, *cache_control;
  const char *const *metadata, *const *tags;
} dw_attributes;

static inline void dw_add_pairs_(dw_fields_ *fields, const char *prefix, const char *const *pairs) {
  for (; pairs && pairs[0] && pairs[1]; pairs += 2) {
    dw_add_field_(fields, prefix, pairs[0]);
    dw_add_field_(fields, "", pairs[1]);
  }
}

/* As dw_put, with what a PUT's headers can say. */
static inline void dw_put_with(const char *key, const void *bytes, size_t length, dw_attributes attributes) {
  dw_fields_ fields = {0};
  dw_add_pairs_(&fields, "", (const char *const[]){"content-type", attributes.content_type, NULL});
  dw_add_pairs_(&fields, "", (const char *const[]){"cache-control", attributes.cache_control, NULL});
  dw_add_pairs_(&fields, "x-amz-meta-", attributes.metadata);
  dw_add_pairs_(&fields, "tag:", attributes.tags);
  dw_host_write_described(key, strlen(key), bytes, length, DW_ALWAYS, NULL, fields.bytes, fields.length);
  free(fields.bytes);
}

#endif
