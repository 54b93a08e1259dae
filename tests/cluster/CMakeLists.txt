# Each worker runs clusters of several processes, which keep little more than one core busy in the mean.
set(here ${CMAKE_CURRENT_SOURCE_DIR})
lazuli_pytest(cluster SHARE 75 CORES_PER_WORKER 1 COST 900 ARGUMENTS --ignore ${here}/open --ignore ${here}/test_jobs.py ${here})
lazuli_pytest(cluster_jobs SHARE 50 CORES_PER_WORKER 2 LABELS quick ARGUMENTS ${here}/test_jobs.py)
# These cannot run beside the first, which is as well, since some of them crowd the machine.
lazuli_pytest(open_bugs SHARE 75 CORES_PER_WORKER 1 COST 700 ARGUMENTS ${here}/open)

set(append _ZN6lazuli6worker6JobLog6appendESt17basic_string_viewIcSt11char_traitsIcEE)
set(run_worker _ZN6lazuli6worker10run_workerERNS0_12SharedMemoryERKNS_10DescriptorES5_S3_)
add_executable(lazuli-unsafe ${PROJECT_SOURCE_DIR}/src/cli/main.cc unsafe_trace.cc)
target_compile_definitions(lazuli-unsafe PRIVATE LAZULI_VERSION="${PROJECT_VERSION}" APPEND="${append}"
                                                 RUN_WORKER="${run_worker}")
target_link_libraries(lazuli-unsafe PRIVATE lazuli_cli)
target_link_options(lazuli-unsafe PRIVATE LINKER:--wrap=${append},--wrap=${run_worker})
add_dependencies(lazuli-unsafe lazuli)
