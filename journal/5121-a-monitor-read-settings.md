# A key that only monitors read functions' settings and triggers' arguments

> Bug, [clients](areas/clients.md).

## How it showed

An outside test of the runtime listed the functions with such a key.

## Cause

One description served both audiences.

## Fix

Settings, origins and names of secrets are null unless the caller may invoke or deploy the function. A trigger's or job's arguments and receiver are null unless the caller controls it.

## Test

`WorkflowsTest.aKeyThatOnlyMonitorsSeesNeitherSettingsNorATriggersArguments`.

## Cost

None.
