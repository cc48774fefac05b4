// Takes over a BigInt, and gives its lowest bits without a sign. One that is not negative must have no others.
static JSValue wrap_to_unsigned(JSContext *ctx, JSValue value, uint64_t bits) {
  JSBigIntBuf room;
  const JSBigInt *signed_value = JS_ToBigIntBuf(ctx, &room, value);
  if (!js_bigint_sign(signed_value)) return value;
  // The highest limb has room for a zero as the sign. Too many limbs throw a RangeError.
  JSBigInt *result = js_bigint_new(ctx, (int)min_int64(bits / JS_LIMB_BITS, JS_BIGINT_MAX_SIZE) + 1);
  if (result != NULL) {
    for (uint32_t i = 0; i < result->len; i++) result->tab[i] = i < signed_value->len ? signed_value->tab[i] : ~(js_limb_t)0;
    result->tab[result->len - 1] &= ((js_limb_t)1 << bits % JS_LIMB_BITS) - 1;
  }
  JS_FreeValue(ctx, value);
  return result == NULL ? JS_EXCEPTION : JS_CompactBigInt(ctx, js_bigint_normalize(ctx, result));
}
