// Runs the script that sdk/js has attached to this module, on QuickJS.
//
// Nothing here looks at the arguments, the clock or the host's randomness. So the engine's start, the compilation of
// the script and whatever the script does before its own first look are all part of the start-up, which is run once,
// when the function is deployed.

#include <sys/time.h>

#include "natives.h"

// What is left of the stack for C, such as a codec, when a script that has used up its share calls it.
enum { STACK_KEPT_FOR_C_BYTES = 128 << 10 };

// A collection writes to every object, and so makes every page of the start-up's heap travel. Few calls allocate this much.
enum { ALLOCATED_BEFORE_FIRST_COLLECTION_BYTES = 4 << 20 };

// NULL while the engine starts.
static JSContext *context;

// It has the natives, and the hooks that sdk/javascript/ adds.
static JSValue host;

static void install(JSContext *js, const native *natives) {
  for (const native *each = natives; each->name; each++) {
    JS_SetPropertyStr(js, host, each->name, JS_NewCFunction(js, each->function, each->name, each->count));
  }
}

// A hook that is missing does nothing.
static JSValue call_hook(JSContext *js, const char *name, int count, JSValueConst *arguments) {
  JSValue hook = JS_GetPropertyStr(js, host, name);
  JSValue result = JS_IsFunction(js, hook) ? JS_Call(js, hook, host, count, arguments) : JS_UNDEFINED;
  JS_FreeValue(js, hook);
  return result;
}

// What is done here is the last of the start-up, and so costs a call nothing.
void prepare_for_first_look(JSContext *js, const char *entropy) {
  static bool has_looked;
  if (has_looked) return;
  has_looked = true;
  if (entropy) {
    JSValue name = JS_NewString(js, entropy);
    JS_FreeValue(js, call_hook(js, "warnOfEarlyLook", 1, &name));
    JS_FreeValue(js, name);
  }
  JSRuntime *runtime = JS_GetRuntime(js);
  JSMemoryUsage usage;
  JS_RunGC(runtime);
  JS_ComputeMemoryUsage(runtime, &usage);
  JS_SetGCThreshold(runtime, usage.malloc_size + usage.malloc_size / 2 + ALLOCATED_BEFORE_FIRST_COLLECTION_BYTES);
}

// QuickJS calls this in place of gettimeofday. Its call during its own start only seeds a generator that is not used.
int script_time_of_day(struct timeval *time, void *zone) {
  *time = (struct timeval){0};
  if (!context) return 0;
  prepare_for_first_look(context, "the time");
  return gettimeofday(time, zone);
}

static void track_rejection(JSContext *js, JSValueConst promise, JSValueConst reason, JS_BOOL handled, void *) {
  JSValueConst arguments[] = {promise, reason, JS_NewBool(js, handled)};
  JS_FreeValue(js, call_hook(js, "trackRejection", 3, arguments));
}

// The hook names the script's own file and line. It returns only if it is missing or has failed in its turn.
[[noreturn]] static void fail_with(JSContext *js, JSValue error) {
  call_hook(js, "reportUncaught", 1, &error);
  const char *text = JS_ToCString(js, error);
  dw_fail("exception", "%s", text ? text : "the script threw a value that cannot be shown");
}

static JSValue evaluate(JSContext *js, const char *resource) {
  dw_bytes source = load_resource(resource);
  if (!source.bytes) dw_fail("exception", "this runtime has no script; build one with `driftwood build FILE.js`");
  int flags = JS_EVAL_TYPE_MODULE | JS_EVAL_FLAG_COMPILE_ONLY;
  JSValue module = JS_Eval(js, (char *)source.bytes, source.length, resource, flags);
  free(source.bytes);
  JSValue promise = JS_IsException(module) ? module : JS_EvalFunction(js, module);
  if (JS_IsException(promise)) fail_with(js, JS_GetException(js));
  return promise;
}

// Runs the jobs of promises, and then one timer at a time, until nothing is left to do.
static void run_to_completion(JSContext *js, JSValueConst promise) {
  for (bool more = true; more;) {
    if (JS_PromiseState(js, promise) == JS_PROMISE_REJECTED) fail_with(js, JS_PromiseResult(js, promise));
    JSContext *of_job;
    int status = JS_ExecutePendingJob(JS_GetRuntime(js), &of_job);
    JSValue ran = status == 0 ? call_hook(js, "runNextTimer", 0, NULL) : JS_TRUE;
    if (status < 0 || JS_IsException(ran)) fail_with(js, JS_GetException(js));
    more = JS_ToBool(js, ran);
  }
  if (JS_PromiseState(js, promise) == JS_PROMISE_PENDING) {
    dw_fail("exception", "the script awaits a promise that nothing is left to settle");
  }
}

int main(void) {
  JSRuntime *runtime = JS_NewRuntime();
  JS_SetMaxStackSize(runtime, STACK_BYTES - STACK_KEPT_FOR_C_BYTES);
  JSContext *js = JS_NewContext(runtime);
  context = js;

  host = JS_NewObject(js);
  install(js, PROCESS_NATIVES);
  install(js, OBJECT_NATIVES);
  install(js, OUTSIDE_NATIVES);
#ifdef WITH_PICTURES
  install(js, PICTURE_NATIVES);
#endif
  JS_SetPropertyStr(js, JS_GetGlobalObject(js), "__driftwood_host", JS_DupValue(js, host));
  JS_SetHostPromiseRejectionTracker(runtime, track_rejection, NULL);

  run_to_completion(js, evaluate(js, "prelude"));
  run_to_completion(js, evaluate(js, "script"));
  // Nothing is freed, since the sandbox is about to be reset.
}
